#!/bin/bash
# X4, X5. Trigger: a Go program starts 20,000 goroutines at once, and each sleeps for 100 ms.
# Expected: the wall clock shows the same tenth of a second in every build. Seen: it advances by seconds, and by another amount in each build.
# CONTROL=1 starts one goroutine.
# Cause: seal/go_timers.rs, `handle_breakpoint` and `arm_timer`. Each `time.Sleep` stops for the supervisor, so the first sleeps expire before
# the last are armed, and those start from the advanced clock. The total is the real time that the stops take.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_go.sh"
write_root_package
compile_go_program program <<'END'
package main

import (
	"fmt"
	"os"
	"strconv"
	"sync"
	"time"
)

func main() {
	goroutineCount, _ := strconv.Atoi(os.Args[1])
	start := time.Now().UnixNano()/1e6
	var group sync.WaitGroup
	group.Add(goroutineCount)
	for index := 0; index < goroutineCount; index++ {
		go func() { time.Sleep(100 * time.Millisecond); group.Done() }()
	}
	group.Wait()
	fmt.Println((time.Now().UnixNano()/1e6 - start) / 100)
}
END
goroutine_count=20000; is_control && goroutine_count=1
write_recipe package <<<"program $goroutine_count >\$out/result"
collect_results package 4
report_comparison "tenths of a second on the wall clock in 4 builds" 1 "${RESULTS//$'\n'/ }"
