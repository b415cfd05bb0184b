#!/bin/bash
# CI: required
# Trigger: a maintainer publishes one subdirectory of the collection, and promotes that.
# Expected: both commands exit 3 without consent, and `stable` keeps its packages. The devnet's sample needs no consent.
# CONTROL=1 omits both commands.
# shellcheck source=tests/system/lib/client.sh
. "$(dirname "$0")/../lib/client.sh"
unset HEARTH_ALLOW_REMOVALS
require_refusal() {
  is_control && return
  run_publisher "$@" >"$WORK/command.log" 2>&1
  local status=$?
  if [ $status != 3 ] || [ "$(grep -c '^  package' "$WORK/command.log")" != 100 ]; then report_bug "$1 exited $status: $(head -n 1 "$WORK/command.log")"; fi
}
start_network --operators 3
for index in $(seq 101); do write_synthetic_recipe "package$index" 1; done
mkdir "$COLLECTION/editors"; mv "$COLLECTION/package101.toml" "$COLLECTION/editors/"
publish_collection stable; publish_collection staging
require_refusal publish "$COLLECTION/editors" --channel staging --wait --strict
HEARTH_ALLOW_REMOVALS=true COLLECTION=$COLLECTION/editors publish_collection staging
require_refusal promote staging stable
run_setup_command install package1
report_pass "stable kept its packages"
