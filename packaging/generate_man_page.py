"""Prints a program's compressed man page from the --help output of the program and of all its subcommands.

Usage: generate_man_page.py PROGRAM
"""

import gzip
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

PROGRAM_NAMES = ("ecvol", "ecvol-agent", "ecvol-bench", "ecvol-disk", "ecvold")
# An option or a subcommand: an indented term, then its description after two spaces or on further indented lines.
ENTRY_PATTERN = re.compile(r"^ {2,4}(\S.*?)(?: {2,}(.*))?$((?:\n {8,}.*)*)", re.MULTILINE)


def escape_text(text: str) -> str:
    return r"\&" + text.replace("\\", r"\e").replace("-", r"\-").replace("'", r"\(aq").replace("`", r"\(ga")


def read_output(command: list[str]) -> str:
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout.strip()


def format_block(block: str) -> Iterator[str]:
    """Formats an unindented line together with the indented lines that follow it."""
    heading, _, body = block.rstrip().partition("\n")
    yield from (".PP", escape_text(heading))
    if heading.startswith("Example"):
        yield from (".RS", ".EX", *(escape_text(line.strip()) for line in body.splitlines()), ".EE", ".RE")
        return
    for term, description, continuation in ENTRY_PATTERN.findall(body):
        yield from (".TP", rf"\fB{escape_text(term)}\fR", escape_text(" ".join((description + continuation).split())))


def format_command(program: Path, subcommands: list[str]) -> Iterator[str]:
    blocks = re.split(r"\n(?=\S)", read_output([str(program), *subcommands, "--help"]))
    yield f'.SH "{escape_text(" ".join([program.name, *subcommands]))}"' if subcommands else ".SH DESCRIPTION"
    for block in blocks:
        yield from format_block(block.replace(str(program), program.name))
    for block in blocks:
        if block.startswith("Subcommands:"):
            for term, _, _ in ENTRY_PATTERN.findall(block):
                yield from format_command(program, [*subcommands, term])


def format_page(program: Path) -> Iterator[str]:
    summary = read_output([str(program), "--help"]).splitlines()[0].rstrip(".")
    yield f'.TH {program.name.upper()} 1 "" "{read_output([str(program), "--version"])}"'
    yield from (".ad l", ".nh", ".SH NAME", rf"{program.name} \- {escape_text(summary)}")
    yield from format_command(program, [])
    yield '.SH "SEE ALSO"'
    yield ", ".join([*(rf"\fB{name}\fR(1)" for name in PROGRAM_NAMES if name != program.name), "/usr/share/doc/ecvol"])


def main() -> None:
    page = "\n".join(format_page(Path(sys.argv[1]))) + "\n"
    sys.stdout.buffer.write(gzip.compress(page.encode(), mtime=0))


if __name__ == "__main__":
    main()
