#!/bin/bash
# X4, X5. Trigger: a Go program computes a deadline 1 s ahead, works for 0.5 s, and waits with `context.WithDeadline`.
# Expected: the wall clock advances to the deadline. Seen: it lacks the real time of the work. CONTROL=1 does no work.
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
	start := time.Now()
	for os.Args[1] == "delayed" && time.Since(start) < time.Second/2 {
	}
	ctx, cancel := context.WithDeadline(context.Background(), start.Add(time.Second))
	defer cancel()
	<-ctx.Done()
	fmt.Println((time.Now().UnixNano() - start.UnixNano() + 5e7) / 1e8)
}
END
mode=delayed; is_control && mode=immediate
write_recipe package <<<"program $mode >\$out/result"
collect_results package 1
report_comparison "tenths of a second on the wall clock" 10 "$RESULTS"
