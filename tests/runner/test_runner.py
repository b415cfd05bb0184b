"""Tests of the runner: a script that fails, or an open bug that passes, must fail the run."""

import contextlib
import io
import tempfile
import threading
import unittest
from pathlib import Path
from unittest import mock

import main
from execution import schedule_scripts
from scripts import Cost, Script, parse_script


def create_script(text: str = "", wall_seconds: int = 10, cpu_seconds: int = 0, is_open: bool = False) -> Script:
    return parse_script(Path("log/example.py"), text, Cost(wall_seconds, cpu_seconds), is_open)


class DeclarationTests(unittest.TestCase):
    def test_an_open_bug_must_fail(self) -> None:
        self.assertEqual(create_script(is_open=True).expected_statuses, {1})
        self.assertEqual(create_script("# Open bug: intermittent, a race\n", is_open=True).expected_statuses, {0, 1})
        self.assertEqual(create_script("# Open bug: intermittent\n").expected_statuses, {0})

    def test_ci_runs_required_scripts_and_open_bugs(self) -> None:
        self.assertTrue(create_script("# CI: required\n").runs_in_ci)
        self.assertTrue(create_script(is_open=True).runs_in_ci)
        self.assertFalse(create_script("$HEARTH_F65D1CA", is_open=True).runs_in_ci)
        self.assertFalse(create_script("# Open bug: intermittent\n", is_open=True).runs_in_ci)
        self.assertFalse(create_script().runs_in_ci)

    def test_a_skipped_open_bug_must_still_fail(self) -> None:
        script = create_script("# CI: skipped, it is slow\n", is_open=True)
        self.assertFalse(script.runs_in_ci)
        self.assertEqual(script.expected_statuses, {1})
        with self.assertRaises(ValueError):
            create_script("# CI: skipped, it is slow\n# CI: required\n")

    def test_a_mistyped_declaration_is_an_error(self) -> None:
        for line in ("# CI: requierd\n", "# Tier: timing\n", "# Needs: network\n", "# Cores: many\n"):
            with self.assertRaises(ValueError):
                create_script(line)

    def test_cores_are_the_larger_of_the_declared_and_the_measured(self) -> None:
        self.assertEqual(create_script("# Cores: 4\n", cpu_seconds=10).core_count, 4)
        self.assertEqual(create_script("# Cores: 4\n", cpu_seconds=40).core_count, 6)


class SchedulingTests(unittest.TestCase):
    def test_the_longest_script_starts_first(self) -> None:
        scripts = [create_script(wall_seconds=seconds) for seconds in (2, 3, 1)]
        self.assertEqual(list(schedule_scripts(scripts, lambda script: script.cost.wall_seconds, 8, 1)), [3, 2, 1])

    def test_running_scripts_fill_the_cores_and_no_more(self) -> None:
        running: list[Script] = []
        pair_barrier = threading.Barrier(2, timeout=60)

        def count_running(script: Script) -> int:
            running.append(script)
            pair_barrier.wait()
            running_count = len(running)
            pair_barrier.wait()
            running.remove(script)
            return running_count

        self.assertEqual(list(schedule_scripts([create_script("# Cores: 3\n")] * 6, count_running, 8, 8)), [2] * 6)

    def test_a_script_that_is_wider_than_the_machine_runs(self) -> None:
        self.assertEqual(list(schedule_scripts([create_script("# Cores: 8\n")], lambda _: True, 2, 2)), [True])


class ExitStatusTests(unittest.TestCase):
    def test_only_an_expected_status_passes(self) -> None:
        for script_status, is_open, run_status in (
            (0, False, 0),
            (1, False, 1),
            (0, True, 1),
            (1, True, 0),
            (2, True, 1),
        ):
            with self.subTest(script_status=script_status, is_open=is_open), tempfile.TemporaryDirectory() as directory:
                path = Path(directory, "example.sh")
                path.write_text(f"#!/bin/sh\nexit {script_status}\n")
                path.chmod(0o755)
                open_names = {f"{path.parent.name}/example"} if is_open else set()
                with (
                    mock.patch("sys.argv", ["run", directory, str(path)]),
                    mock.patch("scripts.read_open_names", return_value=open_names),
                    contextlib.redirect_stdout(io.StringIO()),
                    contextlib.redirect_stderr(io.StringIO()),
                ):
                    self.assertEqual(main.main(), run_status)
