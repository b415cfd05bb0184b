#!/bin/bash
# CI: required
# Promise: V9 (an empty policy is an error), B1.
# Trigger: a strict policy file is truncated inside its leading comment.
# Expected: exit 2, as for an empty file ("A truncated file must not stand for the default policy").
# Got: the default policy applies, and a package that the whole file refuses is installed.
# CONTROL=1 truncates the file to 0 bytes.
. "$(dirname "$0")/../lib/client.sh"
start_network
write_synthetic_recipe library 1; publish_collection stable
printf '# The policy of the security team.\n[draw]\nmin_operators = 6\n' >"$WORK/policy.toml"
init_client --policy "$WORK/policy.toml"
hearth -q install library 2>/dev/null; [ $? = 3 ] || fail_setup "the whole policy does not refuse"
is_control && byte_count=0 || byte_count=20
truncate -s $byte_count "$WORK/policy.toml"
hearth -q install library && report_bug "a policy file without any key installed the package"
report_pass "the install refused"
