#!/bin/bash
# X4, X5. Trigger: a Go program starts a timer of 200 ms, computes or is delayed for longer, and stops it without receiving from it.
# Expected: the wall clock does not advance, as on a faster machine. Seen: it advances by 200 ms. CONTROL=1 stops the timer at once.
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
	start := time.Now()
	timer := time.NewTimer(200 * time.Millisecond)
	for os.Args[1] == "delayed" && time.Since(start) < time.Second {
	}
	timer.Stop()
	fmt.Println((time.Now().UnixNano() - start.UnixNano()) / 1e8)
}
END
mode=delayed; is_control && mode=immediate
write_recipe package <<<"program $mode >\$out/result"
collect_results package 1
report_comparison "tenths of a second on the wall clock" 0 "$RESULTS"
