"""Imports ../log4/lib.py as `log`."""

import importlib.util
from pathlib import Path

SPEC = importlib.util.spec_from_file_location("log4_lib", Path(__file__).parent / "../log4/lib.py")
log = importlib.util.module_from_spec(SPEC)
SPEC.loader.exec_module(log)
