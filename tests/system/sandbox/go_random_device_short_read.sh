#!/bin/bash
# X4. Trigger: a Go program opens /dev/urandom, and fills a buffer of 1 MiB with one Read.
# Expected: a full buffer, as on Linux. Seen: short reads of varying length, so the bytes differ between builds.
# CONTROL=1 puts the descriptor in blocking mode.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_go.sh"
write_root_package
compile_go_program read-random <<'END'
package main

import (
	"fmt"
	"os"
	"syscall"
)

func main() {
	shortReadCount := 0
	for openIndex := 0; openIndex < 20; openIndex++ {
		file, err := os.Open("/dev/urandom")
		if err != nil {
			panic(err)
		}
		if os.Args[1] == "blocking" {
			syscall.SetNonblock(int(file.Fd()), false)
		}
		buffer := make([]byte, 1<<20)
		if byteCount, _ := file.Read(buffer); byteCount != len(buffer) {
			shortReadCount++
		}
		file.Close()
	}
	fmt.Println(shortReadCount)
}
END
mode=default; is_control && mode=blocking
# Without preemption signals, nothing can interrupt a read of the real device.
[ "$(GODEBUG=asyncpreemptoff=1 "$ROOT/bin/read-random" "$mode")" = 0 ] || fail_setup "short reads outside the sandbox"
write_recipe package <<<"GODEBUG=asyncpreemptoff=1 read-random $mode >\$out/result"
collect_results package 3
report_comparison "short reads among 20, in 3 builds" 0 "$(xargs <<<"$RESULTS")"
