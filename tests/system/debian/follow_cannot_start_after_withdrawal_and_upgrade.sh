#!/bin/bash
# CI: skipped, it needs a58d3112 in HEARTH_A58D3112
# Promise: if the archive returns to a lower version, `follow` keeps the higher one and publishes each later change (D13, D22; docs/debian-roots.md).
# Trigger: that of follow_cannot_restart_after_withdrawal.sh, with a58d3112 before the restart.
# Expected: the next security update reaches apt.
# CONTROL=1 omits the restart.
# shellcheck source=/dev/null disable=SC2034
first_program=${HEARTH_A58D3112:?}
. "$(dirname "$0")/follow_cannot_restart_after_withdrawal.sh"
