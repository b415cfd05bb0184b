#!/bin/bash
# CI: required
# Promise: C7 (a local build has three tries to reproduce its accepted siblings), S8 (an accepted package is installable).
# Trigger: a profile took `tool` from a diverging run. The user installs the accepted `suite`, which needs `tool` and `tool:doc`,
#   once while builds still diverge, and again when they reproduce `tool`.
# Expected: each install builds again, and the second succeeds. The first leaves the installed variant usable.
# Got: both fail without a build.
# shellcheck source=tests/system/lib/client_profiles.sh
. "$(dirname "$0")/../lib/client_profiles.sh"
start_diverging_client
install_diverging_tool
! hearth -q install tool suite --build-locally || report_bug "suite was installed with a diverging run"
write_synthetic_recipe unrelated 1; publish_collection stable
hearth -q upgrade || report_bug "after the failed install, upgrade exited $?"
end_divergence
output=$(hearth -q install tool suite --build-locally 2>&1) || report_bug "the retry exited $?: ${output%%$'\n'*}"
assert_accepted "after the retry"
run_setup_command gc --keep 0
write_synthetic_recipe unrelated 2; publish_collection stable
hearth -q upgrade || report_bug "after gc, upgrade exited $?"
report_pass "the retry reproduced tool"
