#!/usr/bin/env bash
# Needs: host network
# Model-checks the recovery rule within the bounds that need a release build.
set -euo pipefail
nice cargo test --locked --release -p hearth-consensus --test model --test epoch_model "$@" -- --ignored
