"""Imports ../mirror3/lib.py as `history`, ../mirror/lib.py as `base`, and `format_recipes` from ../log5/lib.py."""

import runpy
from pathlib import Path

library = runpy.run_path(str(Path(__file__).absolute().parent / "../log5/lib.py"))
base, history, format_recipes = library["base"], library["history"], library["format_recipes"]
