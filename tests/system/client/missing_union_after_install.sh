#!/bin/bash
# CI: required
# Promise: C2 (an install adds all packages or none), C12, C11, O9.
# Trigger: `application` needs lib, lib:dev and lib:doc from one channel. `tool` needs lib and lib:dev from another, where
#   lib has another recipe but the same bytes.
# Expected: `tool` runs after its install has succeeded.
# Got: "the store lacks the files of package lib". `upgrade` does not repair it, and `fsck` finds no problem.
# CONTROL=1 installs both packages from one channel.
. "$(dirname "$0")/../lib/client.sh"
start_network
write_root_package
write_library() {
  write_command_recipe lib "$1" 'mkdir -p $out/lib $out/include $out/share/doc; echo a >$out/lib/a; echo h >$out/include/a.h; echo d >$out/share/doc/d' \
    'outputs = { dev = ["include"], doc = ["share/doc"] }'
}
write_source_program application/bin/application 'cat /pkg/lib/lib/a'
write_import_recipe application 1 'runtime_dependencies = ["lib", "lib:dev", "lib:doc"]'
write_source_program tool/bin/tool 'cat /pkg/lib/lib/a /pkg/lib/include/a.h'
write_import_recipe tool 1 'runtime_dependencies = ["lib", "lib:dev"]'
write_library 1; publish_collection stable
write_library 1.1; publish_collection staging
is_control && channel=stable || channel=staging
run_setup_command install application
run_setup_command install tool --channel $channel
run_setup_command upgrade
hearth fsck client; fsck_status=$?
output=$(hearth run tool 2>&1) || report_bug "install, upgrade and fsck (exit $fsck_status) succeeded, but run fails: $(head -1 <<<"$output")"
report_pass "tool runs"
