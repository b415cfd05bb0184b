#!/bin/bash
# CI: required
# X4, X5. Trigger: real time passes between a Go program's computation of a deadline and the runtime's call that arms the timer.
# Expected: the wait advances the wall clock to the deadline. Seen: the clock lacks that time. CONTROL=1 causes no delay.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_go.sh"
write_root_package
compile_go_program program <<'END'
package main

import (
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"time"
)

func readMilliseconds() int64 { return time.Now().UnixNano() / 1e6 }

// measureDeadline returns tenths of a second on the wall clock.
func measureDeadline(delay time.Duration) int64 {
	reader, writer, _ := os.Pipe()
	defer writer.Close()
	start := time.Now()
	for time.Since(start) < delay {
	}
	reader.SetReadDeadline(start.Add(300 * time.Millisecond))
	reader.Read(make([]byte, 1))
	return (readMilliseconds() - start.UnixNano()/1e6 + 50) / 100
}

// countShortTimers waits for each timer during whose creation another goroutine has run.
func countShortTimers() (shortCount int) {
	var progress int64
	runtime.GOMAXPROCS(1)
	go func() {
		for start := time.Now(); ; start = time.Now() {
			for time.Since(start) < 3*time.Millisecond {
				atomic.AddInt64(&progress, 1)
			}
			runtime.Gosched()
		}
	}()
	for start := time.Now(); time.Since(start) < 3*time.Second; {
		startTime, startProgress := readMilliseconds(), atomic.LoadInt64(&progress)
		timer := time.NewTimer(10 * time.Millisecond)
		if atomic.LoadInt64(&progress) == startProgress {
			timer.Stop()
		} else if <-timer.C; readMilliseconds() < startTime+10 {
			shortCount++
		}
	}
	return
}

func main() {
	if os.Args[1] == "delayed" {
		fmt.Println(measureDeadline(150*time.Millisecond), measureDeadline(310*time.Millisecond), countShortTimers())
	} else {
		fmt.Println(measureDeadline(0), measureDeadline(0), 0)
	}
}
END
mode=delayed; is_control && mode=immediate
write_recipe package <<<"program $mode >\$out/result"
collect_results package 1
report_comparison "tenths of a second for two deadlines, and the number of short timers" "3 3 0" "$RESULTS"
