"""Exports the helpers of ../log10/lib.py."""

import importlib.util
from pathlib import Path

SPEC = importlib.util.spec_from_file_location("log10_lib", Path(__file__).parent / "../log10/lib.py")
log10_lib = importlib.util.module_from_spec(SPEC)
SPEC.loader.exec_module(log10_lib)


def __getattr__(name):
    return getattr(log10_lib, name)


def is_forked(replica):
    return (replica.data_directory / "forked").exists()
