#!/bin/bash
# Promise: C7 and docs/developers.md ("upgrades reuse it until its recipe or inputs change"), C2, C5.
# Trigger: this machine does not reproduce the accepted lib:out. `application` needs the local lib:dev at run time, and
#   `tool` needs both outputs only to build. They are installed one after the other, and an unrelated release follows.
# Expected: `upgrade` builds nothing, and another dependent of lib:dev can be installed afterwards, as with 4ae497b.
# Got: `upgrade` exits 3. With consent it replaces lib:dev and `application`, and `install plugin` then fails.
# CONTROL=1 lets this machine reproduce lib:out.
# shellcheck disable=SC1091
. "$(dirname "$0")/../lib/client_variants.sh"
start_network
write_divergent_library; write_abi_checking_recipe lib:dev
write_source_file plugin/data text; write_import_recipe plugin 1 'runtime_dependencies = ["lib:dev"]'
publish_collection stable; wait_until_divergence
run_setup_command install application --build-locally
run_setup_command install tool --build-locally
hearth run application || fail_setup "application does not run"
write_synthetic_recipe unrelated 1; publish_collection stable
hearth upgrade </dev/null; upgrade_status=$?
hearth upgrade --build-locally
hearth run application
hearth install plugin --build-locally; install_status=$?
[ "$upgrade_status $install_status" = "0 0" ] || report_bug "upgrade of unchanged packages exited $upgrade_status; after one with consent, install plugin exited $install_status"
report_pass "the variant of lib:dev stayed"
