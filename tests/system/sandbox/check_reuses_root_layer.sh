#!/bin/bash
# U6 ("`--check` builds twice and shows differences"; "`build` gives the id that the network will accept"), X9.
# Trigger: a root layer's result differs between runs (it records a duration), and the output includes it.
# Expected: `hearth build --check` fails, or the output is the same on two machines. Got: it passes, because both builds use one cached
# layer, and another machine gets another output. CONTROL=1 runs the same command in the recipe's own script.
# CI: required
. "$(dirname "$0")/../lib/sandbox.sh"
write_root_package cat
compile_program print_duration <<<$'#include <stdio.h>\n#include <time.h>\nint main(void) { struct timespec now; clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &now); printf("%ld", now.tv_nsec); }'
if is_control; then write_recipe program <<<'print_duration >$out/result'
else write_recipe program '' 'root_layers = [{ script = "print_duration >/bin/duration" }]' <<<'cat /bin/duration >$out/result'; fi
hearth build --no-fetch --check "$COLLECTION" program; check_status=$?
first=$(build_result program); second=$(HEARTH_HOME=$WORK/other build_result program)
echo "--check exited with $check_status; two machines built $first and $second"
[ $check_status != 0 ] || [ "$first" = "$second" ]
