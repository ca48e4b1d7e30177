#!/usr/bin/env python3
"""Prints journal/README.md, the index of the journal's files."""

import re
from pathlib import Path

PROJECT_DIRECTORY = Path(__file__).resolve().parent.parent
JOURNAL_DIRECTORY = PROJECT_DIRECTORY / "journal"
FIRST_DECISIONS = (
    "transaction-protocol",
    "space-accounting",
    "key-table",
    "deferred-intents",
    "admission-control",
    "read-leases",
    "kernel-coherence",
    "lost-locks",
    "simulator-checker",
    "failures-at-scale",
)
INTRODUCTION = """\
# Journal

Each file records one design decision or one bug: the problem, the options with their figures, and what failed. A file
describes the project at the time of its writing; [the internals](../docs/internals/README.md) describe it today.

`scripts/index_journal.py >journal/README.md` generates this index."""


def format_link(path: Path) -> str:
    heading = path.read_text().partition("\n")[0]
    if not heading.startswith("# "):
        raise ValueError(f"{path} begins with {heading!r}; expected a title")
    return f"[{heading.removeprefix('# ')}]({path.name})"


def parse_bug_id(path: Path) -> int:
    return int(path.name.split("-")[1])


def read_known_issue_ids() -> set[int]:
    """Returns the ids in the last column of the known issues' tables."""
    text = (PROJECT_DIRECTORY / "docs/manual/known-issues.md").read_text()
    cells = re.findall(r"\| (\d[\d, ]*) \|$", text, re.MULTILINE)
    return {int(bug_id) for cell in cells for bug_id in cell.split(",")}


def main() -> None:
    paths = sorted(set(JOURNAL_DIRECTORY.glob("*.md")) - {JOURNAL_DIRECTORY / "README.md"})
    bug_paths = sorted((path for path in paths if path.match("bug-*")), key=parse_bug_id)
    known_issue_ids = read_known_issue_ids()
    open_paths = [path for path in bug_paths if parse_bug_id(path) in known_issue_ids]
    first_paths = [JOURNAL_DIRECTORY / f"{name}.md" for name in FIRST_DECISIONS]
    sections = {
        "Ten decisions to read first": first_paths,
        "Other decisions": [path for path in paths if path not in first_paths + bug_paths],
        "Bugs with a remainder in the known issues": open_paths,
        "Other bugs": [path for path in bug_paths if path not in open_paths],
    }
    print(INTRODUCTION)
    for title, section_paths in sections.items():
        print(f"\n## {title}\n")
        for path in section_paths:
            print(f"- {format_link(path)}")


if __name__ == "__main__":
    main()
