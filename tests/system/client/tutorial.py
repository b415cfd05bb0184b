#!/usr/bin/env python3
# CI: required
"""Promise: docs/tutorial.md works as written.

Trigger: every `sh` block of the page runs in order, in one shell that stops at the first failed command.
Expected: a block's stdout matches the `text` block that follows it, and is empty if none follows. Progress on stderr depends on timing.
In a `text` block, a line `...` matches any number of lines, and `...` within a line matches any part of a line.
"""

import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

from harness import exit_with_verdict, require

TUTORIAL_PATH = Path(__file__).resolve().parents[3] / "docs/tutorial.md"
WORK_DIRECTORY = Path(tempfile.mkdtemp())
STEP_SEPARATOR = "--- end of step ---\n"


def parse_steps(page):
    """Returns the commands and the expected output of each `sh` block of `page`."""
    steps = re.findall(r"^```sh\n(.*?)^```\n(?:\n```text\n(.*?)^```\n)?", page, re.MULTILINE | re.DOTALL)
    parsed_block_count = sum(2 if expected_output else 1 for _, expected_output in steps)
    require(steps and 2 * parsed_block_count == page.count("```"), "the page has a code block that is neither a step nor its output")
    return steps


def build_output_pattern(expected_output):
    lines = expected_output.splitlines()
    return "".join(r"(?:.*\n)*" if line == "..." else ".*".join(map(re.escape, line.split("..."))) + r"\n" for line in lines)


def check_tutorial():
    steps = parse_steps(TUTORIAL_PATH.read_text())
    script = "".join(f"{commands}printf %s '{STEP_SEPARATOR}'\n" for commands, _ in steps)
    environment = {name: value for name, value in os.environ.items() if not name.startswith("HEARTH_")}
    result = subprocess.run(
        ["bash", "-euo", "pipefail", "-c", script], cwd=WORK_DIRECTORY, env=environment,
        stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True)
    print(result.stdout)
    *outputs, last_output = result.stdout.split(STEP_SEPARATOR)
    if len(outputs) < len(steps):
        return False, f"{steps[len(outputs)][0]!r} exited with status {result.returncode}: {last_output}"
    for (commands, expected_output), output in zip(steps, outputs):
        if not re.fullmatch(build_output_pattern(expected_output), output):
            return False, f"{commands!r} printed {output!r}, expected {expected_output!r}"
    return True, f"all {len(steps)} steps printed the expected output"


def clean_up():
    subprocess.run(["hearth", "devnet", "down"], cwd=WORK_DIRECTORY, capture_output=True)
    shutil.rmtree(WORK_DIRECTORY)


exit_with_verdict(check_tutorial, WORK_DIRECTORY, clean_up)
