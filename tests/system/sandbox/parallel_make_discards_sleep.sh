#!/bin/bash
# Promise: X5 (whole seconds repeat under `make -j`). Trigger: one rule also writes `parser.h`, another has it in `$(wildcard)`,
# and a later rule runs `sleep 1` and reads it. Expected: the same later times whichever of the first two rules is slower.
# Seen: the sleep is lost if that lookup has failed. CONTROL=1 delays the same rule in both builds.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_polling.sh"
write_root_package make
# $1 runs before the write, and $2 before the lookup.
build_with_delays() {
  print_later_times "cat >Makefile <<END
check: sleep ; cat parser.h
sleep: parser.c probe ; sleep 1
parser.c: ; $1; echo >parser.h; echo >parser.c
probe: delay ; : \\\$(wildcard parser.h)
delay: ; $2
END
make -j2"
}
expected=$(build_with_delays : compute)
if is_control; then actual=$(build_with_delays : compute); else actual=$(build_with_delays compute :); fi
[[ $expected$actual != *"build exit status"* ]] || fail_setup "$expected $actual"
report_comparison "date and file time" "$expected" "$actual"
