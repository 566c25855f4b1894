"""The commands in a page of docs/."""

import re

from harness import REPOSITORY


def read_sections(page_name: str) -> dict[str, str]:
    """Returns the page's commands by heading."""
    sections = re.split(r"^## (.*)\n", (REPOSITORY / "docs" / page_name).read_text(), flags=re.MULTILINE)
    return {heading: "".join(re.findall(r"```sh\n(.*?)```", text, re.DOTALL))
            for heading, text in zip(sections[1::2], sections[2::2])}
