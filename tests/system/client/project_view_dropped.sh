#!/bin/bash
# CI: required
# Promise: C17 (a program of the default profile keeps a project's environment).
# Trigger: the global program needs lib and lib:doc, and the project lib and lib:dev, all of one release.
# Expected: inside `hearth shell --project`, the global program sees the project's packages under /pkg.
# Got: without a message, it gets the default profile's /pkg, which lacks them.
# CONTROL=1 makes the global program need only lib.
. "$(dirname "$0")/../lib/client.sh"
start_network
write_root_package
write_command_recipe lib 1 'mkdir -p $out/lib $out/include $out/share/doc; echo a >$out/lib/a; echo h >$out/include/a.h; echo d >$out/share/doc/d' \
  'outputs = { dev = ["include"], doc = ["share/doc"] }'
is_control && dependencies='"lib"' || dependencies='"lib", "lib:doc"'
write_source_program global-make/bin/global-make 'exec "$@"'; write_import_recipe global-make 1 "runtime_dependencies = [$dependencies]"
write_source_file sdk/share/data sdk; write_import_recipe sdk 1
publish_collection stable
run_setup_command install global-make
eval "$(hearth env)"
mkdir "$WORK/project"; cd "$WORK/project"; echo 'packages = ["sdk", "lib", "lib:dev"]' >hearth.toml
run_setup_command sync
run_setup_command shell --project cat /pkg/sdk/share/data /pkg/lib/include/a.h
hearth shell --project global-make cat /pkg/sdk/share/data /pkg/lib/include/a.h ||
  report_bug "under the global program, /pkg has only: $(hearth shell --project global-make ls /pkg | xargs)"
report_pass "the global program sees the project's packages"
