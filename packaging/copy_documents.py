"""Copies the manual for the package, which has no journal. A link into the journal becomes its text.

Usage: copy_documents.py SOURCE_DIRECTORY OUTPUT_DIRECTORY
"""

import re
import shutil
import sys
from pathlib import Path

JOURNAL_LINK_PATTERN = re.compile(r"\[([^][]*)\]\((?:\.\./)?journal\b[^)]*\)")


def main() -> None:
    source_directory, output_directory = map(Path, sys.argv[1:])
    shutil.rmtree(output_directory, ignore_errors=True)
    shutil.copytree(source_directory / "docs", output_directory / "docs")
    for name in ("README.md", "CHANGELOG.md"):
        shutil.copy(source_directory / name, output_directory)
    for path in output_directory.rglob("*.md"):
        path.write_text(JOURNAL_LINK_PATTERN.sub(r"\1", path.read_text(encoding="utf-8")), encoding="utf-8")


if __name__ == "__main__":
    main()
