"""Exports the helpers of ../log14/lib.py."""

import importlib.util
from pathlib import Path

SPEC = importlib.util.spec_from_file_location("log14_lib", Path(__file__).parent / "../log14/lib.py")
log14_lib = importlib.util.module_from_spec(SPEC)
SPEC.loader.exec_module(log14_lib)


def __getattr__(name):
    return getattr(log14_lib, name)
