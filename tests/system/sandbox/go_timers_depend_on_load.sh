#!/bin/bash
# CI: required
# X4, X5. Trigger: a Go program starts a timer or a ticker of 200 ms, and computes for longer before it stops, abandons or receives from it.
# Expected: the wall clock advances by the received expiries alone, as on a faster machine. CONTROL=1 omits the computation.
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

const duration = 200 * time.Millisecond

func compute() {
	for start := time.Now(); os.Args[1] == "delayed" && time.Since(start) < 4*duration; {
	}
}

// measure prints the tenths of a second from now to the time that action returns.
func measure(action func() time.Time) {
	start := time.Now()
	fmt.Print((action().UnixNano()-start.UnixNano()+5e7)/1e8, ",")
}

func main() {
	measure(func() time.Time { timer := time.NewTimer(duration); compute(); timer.Stop(); return time.Now() })
	measure(func() time.Time { time.After(duration); compute(); return time.Now() })
	measure(func() time.Time {
		timer := time.NewTimer(duration)
		compute()
		if !timer.Stop() {
			<-timer.C
		}
		return time.Now()
	})
	measure(func() time.Time { channel := time.After(duration); compute(); return <-channel })
	measure(func() time.Time { channel := time.After(duration); compute(); <-channel; return time.Now() })
	measure(func() time.Time {
		ticker := time.NewTicker(duration)
		for range [3]int{} {
			compute()
			<-ticker.C
		}
		compute()
		ticker.Stop()
		return time.Now()
	})
}
END
mode=delayed; is_control && mode=immediate
write_recipe package <<<"program $mode >\$out/result"
collect_results package 1
report_comparison "tenths of a second on the wall clock" 0,0,0,2,2,6, "$RESULTS"
