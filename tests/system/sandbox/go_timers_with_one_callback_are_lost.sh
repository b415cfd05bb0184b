#!/bin/bash
# X5, and docs/sealing.md#the-clock. Trigger: a Go program passes one function to `time.AfterFunc` twice, for 2 s and for an hour.
# Expected: the wall clock has advanced by 2 s when the first timer expires. Seen: by 0 s. CONTROL=1 omits the second timer.
# Cause: seal/go_timers.rs, `arm_timer`, keys a timer by its callback, so the second replaces the first, and `expire_timer` ignores the expiry.
# CI: required
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_go.sh"
write_root_package
compile_go_program program <<'END'
package main

import (
	"context"
	"fmt"
	"os"
	"time"
)

func main() {
	start := time.Now().Unix()
	ctx, cancel := context.WithCancel(context.Background())
	time.AfterFunc(2*time.Second, cancel)
	if os.Args[1] == "2" {
		time.AfterFunc(time.Hour, cancel)
	}
	<-ctx.Done()
	fmt.Println(time.Now().Unix() - start)
}
END
timer_count=2; is_control && timer_count=1
write_recipe package <<<"program $timer_count >\$out/result"
collect_results package 1
report_comparison "seconds on the wall clock" 2 "$RESULTS"
