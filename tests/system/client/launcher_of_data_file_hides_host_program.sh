#!/bin/bash
# CI: required
# Promise: C17; docs/developers.md: a profile's `bin` has "a launcher for each program", and `run` starts a package's only program.
# Trigger: beside its one program, a package's `bin` has the directory `test` and the file `env`, which is not executable.
#   A search of PATH skips both.
# Expected: after `hearth env`, the host's `env` and `test` still start, and `hearth run` selects the program.
# CONTROL=1 puts both into `share`.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/client.sh"
start_network --operators 3
directory=bin
is_control && directory=share
write_source_program toolkit/bin/start 'echo started'
write_source_file "toolkit/$directory/env" SETTING=1
write_source_file "toolkit/$directory/test/case.txt" data
write_import_recipe toolkit 1
publish_collection stable
run_setup_command install toolkit
failures=()
(eval "$(hearth env)"; env true) || failures+=("env exits $?")
(eval "$(hearth env)"; enable -n test; test 1) || failures+=("test exits $?")
hearth run toolkit || failures+=("hearth run exits $?")
[ ${#failures[@]} = 0 ] || report_bug "$(printf '%s; ' "${failures[@]}")the package has 1 executable file"
report_pass "the host's programs and the package's only program start"
