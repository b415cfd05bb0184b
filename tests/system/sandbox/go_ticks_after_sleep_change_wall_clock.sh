#!/bin/bash
# Promise: X4, X5. Trigger: a Go program starts a ticker of 1 ms, sleeps for 300 ms, and then receives 300 ticks.
# Expected: the wall clock advances by 600 ms, within 10 ms, in every build.
# Seen: it advances by less, by another amount in each build. Each tick that the runtime skipped during the sleep
# makes a later tick take no logical time. CONTROL=1 starts the ticker after the sleep.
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
	start := time.Now().UnixNano()
	var ticker *time.Ticker
	if os.Args[1] == "before" {
		ticker = time.NewTicker(time.Millisecond)
	}
	time.Sleep(300 * time.Millisecond)
	if ticker == nil {
		ticker = time.NewTicker(time.Millisecond)
	}
	for index := 0; index < 300; index++ {
		<-ticker.C
	}
	fmt.Println((time.Now().UnixNano() - start) / 1e6)
}
END
mode=before; is_control && mode=after
write_recipe package <<<"program $mode >\$out/result"
collect_results package 6
echo "milliseconds on the wall clock in 6 builds: expected 590 to 610, got ${RESULTS//$'\n'/ }"
for duration in $RESULTS; do ((590 <= duration && duration <= 610)) || exit 1; done
