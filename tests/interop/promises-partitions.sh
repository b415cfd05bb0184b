#!/usr/bin/env bash
# Tier: timed
# Cores: 6
# As promises.sh, with another seed, partitions and cuts by the direction of the connection.
set -euo pipefail
python3 -B "$(dirname "$0")/../promises/main.py" --hearth "$HEARTH" --seed 2 --duration 40 --partitions
