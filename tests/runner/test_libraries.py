"""CI runs only some of the system scripts. These tests keep a change of a library from breaking the others."""

import ast
import builtins
import re
import sys
import unittest
from collections.abc import Iterator
from types import ModuleType
from typing import Any

from scripts import TESTS_DIRECTORY

SYSTEM_DIRECTORY = TESTS_DIRECTORY / "system"
SIBLING_PATTERN = r'\$\(dirname "(?:\$0|\$\{BASH_SOURCE\[0\]\})"\)/([\w./]+\.(?:sh|py))"'


def find_undefined_names(source: str) -> Iterator[str]:
    """Executes only the imports of `source`. Unlike a linter, it therefore sees through `import *`."""
    nodes = list(ast.walk(ast.parse(source)))
    imported: dict[str, Any] = {}
    assigned = {"__file__", *dir(builtins)}
    for node in nodes:
        if isinstance(node, ast.Import | ast.ImportFrom):
            exec(ast.unparse(node), imported)  # noqa: S102
        elif isinstance(node, ast.Name) and not isinstance(node.ctx, ast.Load):
            assigned.add(node.id)
        elif isinstance(node, ast.arg):
            assigned.add(node.arg)
        elif isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef | ast.ClassDef | ast.ExceptHandler):
            assigned.add(node.name or "")

    for node in nodes:
        if isinstance(node, ast.Name) and node.id not in assigned and node.id not in imported:
            yield node.id
        elif isinstance(node, ast.Attribute) and isinstance(node.value, ast.Name) and node.value.id not in assigned:
            module = imported.get(node.value.id)
            if isinstance(module, ModuleType) and not hasattr(module, node.attr):
                yield ast.unparse(node)


class LibraryTests(unittest.TestCase):
    def test_undefined_names_are_found(self) -> None:
        self.assertEqual(
            set(find_undefined_names("import os\nfrom re import *\nos.no(sub, absent)")), {"os.no", "absent"}
        )

    def test_python_scripts_use_only_defined_names(self) -> None:
        sys.path.append(str(SYSTEM_DIRECTORY / "lib"))
        for path in SYSTEM_DIRECTORY.glob("*/*.py"):
            with self.subTest(path=path):
                self.assertEqual(set(find_undefined_names(path.read_text())), set())

    def test_shell_scripts_load_only_existing_files(self) -> None:
        for path in SYSTEM_DIRECTORY.glob("*/*.sh"):
            for name in re.findall(SIBLING_PATTERN, path.read_text()):
                self.assertTrue((path.parent / name).is_file(), f"{path} names the missing file {name}")
