#!/usr/bin/env python3
"""Fails if a Markdown link, or a reference to `docs/PAGE.md` in any tracked file, names a missing file or heading."""

import re
import subprocess
import sys
from collections.abc import Iterator
from functools import cache
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parent.parent
FENCED_BLOCK_PATTERN = re.compile(r"^```.*?^```", re.MULTILINE | re.DOTALL)
LINK_PATTERN = re.compile(r"\]\((?!\w+:)([^)\s]+)\)")
REFERENCE_PATTERN = r"docs/[a-z-]+\.md(#[a-z0-9_-]+)?"


def run_git(*arguments: str) -> list[str]:
    return subprocess.check_output(["git", *arguments], cwd=ROOT_DIRECTORY, text=True).splitlines()


def read_prose(path: Path) -> str:
    return FENCED_BLOCK_PATTERN.sub("", path.read_text())


@cache
def list_anchors(path: Path) -> set[str]:
    """Returns the anchor that GitHub derives from each heading of `path`."""
    headings = re.findall(r"^#+ (.*)", read_prose(path), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def is_valid_target(base_path: Path, target: str) -> bool:
    """`target` is relative to the file `base_path`."""
    file_name, _, anchor = target.partition("#")
    path = base_path.parent / file_name if file_name else base_path
    return path.exists() and (not anchor or anchor in list_anchors(path))


def find_broken_links() -> Iterator[str]:
    for name in run_git("ls-files", "*.md"):
        path = ROOT_DIRECTORY / name
        for target in LINK_PATTERN.findall(re.sub(r"`[^`\n]*`", "", read_prose(path))):
            if not is_valid_target(path, target):
                yield f"{name}: {target}"
    # The journal cites pages as they were when it was written.
    for line in run_git("grep", "-IoE", REFERENCE_PATTERN, "--", ":!*.md", ":!journal"):
        name, _, target = line.rpartition(":")
        if not is_valid_target(ROOT_DIRECTORY / "README.md", target):
            yield f"{name}: {target}"


if __name__ == "__main__":
    broken_links = sorted(set(find_broken_links()))
    for link in broken_links:
        print(f"missing link target in {link}", file=sys.stderr)
    sys.exit(bool(broken_links))
