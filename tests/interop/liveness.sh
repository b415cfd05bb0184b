#!/usr/bin/env bash
# Checks that every scheduled action gets a verdict on 200 random networks under faults, in virtual time.
set -euo pipefail
nice "${HEARTH_BENCH:-target/release/hearth-bench}" liveness --seed-count 200
nice "${HEARTH_BENCH:-target/release/hearth-bench}" liveness --seed-count 200 --extended-faults
