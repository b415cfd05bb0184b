#!/bin/bash
# X4, X5. Trigger: a Go program allocates memory for 6 s. It never sleeps and sets no timer.
# Expected: "computation takes no logical time", so its file is dated 00:00:00.
# Seen: the file is several seconds later, depending on the machine's speed. CONTROL=1 computes without allocating.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_go.sh"
write_root_package date
compile_go_program compute <<'END'
package main

import (
	"os"
	"time"
)

var buffer []byte

func main() {
	shouldAllocate := os.Args[1] == "allocate"
	// time.Since reads only the monotonic clock.
	for start := time.Now(); time.Since(start) < 6*time.Second; {
		for index := 0; index < 100000; index++ {
			if shouldAllocate {
				buffer = make([]byte, 200)
			}
		}
	}
	if err := os.WriteFile("generated", []byte("content"), 0o644); err != nil {
		panic(err)
	}
}
END
mode=allocate; is_control && mode=count
write_recipe package <<<"compute $mode; date -r generated +%T >\$out/result"
collect_results package 3
report_comparison "file times of 3 builds" 00:00:00 "$(xargs <<<"$RESULTS")"
