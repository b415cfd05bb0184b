#!/bin/bash
# X4, X5.
# Trigger: a Go program polls with `time.Sleep(time.Microsecond)` during 0.6 s, and then reads the wall clock.
# Expected: less than a second has passed. Seen: several seconds, one millisecond for each iteration. CONTROL=1 polls without a sleep.
# Cause: seal/go_timers.rs, `expire_timer`, rounds each duration up to 1 ms and omits the rule for short waits.
# CI: required
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_go.sh"
write_root_package
compile_go_program program <<'END'
package main

import (
	"fmt"
	"os"
	"time"
)

func main() {
	for start := time.Now(); time.Since(start) < 600*time.Millisecond; {
		if os.Args[1] == "sleep" {
			time.Sleep(time.Microsecond)
		}
	}
	fmt.Println(time.Now().UTC().Format("15:04:05"))
}
END
mode="sleep"; is_control && mode=spin
write_recipe package <<<"program $mode >\$out/result"
collect_results package 5
report_comparison "the wall clock in 5 builds" 00:00:00 "${RESULTS//$'\n'/ }"
