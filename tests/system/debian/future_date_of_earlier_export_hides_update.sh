#!/bin/bash
# CI: skipped, it needs a58d3112 in HEARTH_A58D3112
# Promise: `export-repository` signs the newest accepted builds for plain apt (D18; docs/debian.md#export-a-repository).
# Trigger: that of export_date_returns_below_machines_copy.sh, with a first export by a58d3112.
# Expected: the machine gets the patch, or its update fails.
# CONTROL=1 keeps the correct time.
# shellcheck source=/dev/null disable=SC2034
first_program=${HEARTH_A58D3112:?}
. "$(dirname "$0")/export_date_returns_below_machines_copy.sh"
