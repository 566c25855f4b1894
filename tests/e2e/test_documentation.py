"""The manual's links lead somewhere, and its reference pages name what the programs have."""

import re

import pytest

from harness import REPOSITORY, run_ecvol

PAGES = [REPOSITORY / "README.md", REPOSITORY / "CHANGELOG.md", *sorted(REPOSITORY.glob("docs/*.md"))]


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", path.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading).lower().replace(" ", "-") for heading in headings}


def list_commands(*words):
    """Returns the commands below `ecvol WORD...` that have no subcommand."""
    names = re.findall(r"^  ([a-z-]+)", run_ecvol(*words, "--help").stdout.partition("Subcommands:")[2], re.MULTILINE)
    return [command for name in names for command in list_commands(*words, name)] or [" ".join(words)]


def test_links_lead_to_existing_files_and_headings():
    broken_links = []
    for page in PAGES:
        for name, anchor in re.findall(r"\]\((?!\w+://)([^)#\s]*)#?([^)\s]*)\)", page.read_text()):
            target = page.parent / name if name else page
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                broken_links.append((page.name, name, anchor))
    assert broken_links == []


def test_every_alert_names_a_section_of_the_runbook():
    text = (REPOSITORY / "packaging/prometheus/alerts.yml").read_text()
    anchors = re.findall(r"runbook: /usr/share/doc/ecvol/docs/runbook.md#(\S+)", text)
    assert len(anchors) == text.count("- alert:") > 0
    assert set(anchors) - list_anchors(REPOSITORY / "docs/runbook.md") == set()


def test_readme_lists_every_page():
    text = PAGES[0].read_text()
    assert [page.name for page in PAGES[1:] if f"({page.relative_to(REPOSITORY)})" not in text] == []


def test_every_command_is_documented():
    text = (REPOSITORY / "docs/cli.md").read_text()
    commands = [command for command in list_commands() if not command.startswith("cluster ")]
    assert "disk replace" in commands
    assert [command for command in commands if f"`{command}" not in text] == []


@pytest.mark.parametrize("page_name, pattern", [
    ("monitoring.md", r'EventSeverity::k\w+,\s+"(\w+)"'),
    ("monitoring.md", r'(?:\.code = |make_warning\(|make_member_warning\(member, )\s*"([A-Z_]+)"'),
    ("admin-api.md", r'operations_\["([\w/-]+)"\]'),
], ids=["events", "health_codes", "admin_operations"])
def test_every_name_in_the_sources_is_documented(page_name, pattern):
    names = {name for path in REPOSITORY.glob("src/**/*.cc") for name in re.findall(pattern, path.read_text())}
    text = (REPOSITORY / "docs" / page_name).read_text()
    assert names and [name for name in names if f"`{name}`" not in text] == []
