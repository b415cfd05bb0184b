#!/usr/bin/env bash
# Tier: timed
# Cores: 6
# Checks the five promises for replaced closures from outside, with one short seed. It needs Python 3.11.
set -euo pipefail
python3 -B "$(dirname "$0")/../promises/replacements.py" --hearth "$HEARTH" --seed 1 --duration 40
