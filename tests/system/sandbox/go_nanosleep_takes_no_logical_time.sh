#!/bin/bash
# X5, and docs/sealing.md#the-clock. Trigger: a Go program sleeps for 2 s with `syscall.Nanosleep` between writing two files.
# Expected: its wall clock and the file time advance by 2 s. Seen: neither advances. CONTROL=1 calls `time.Sleep`.
# Cause: seal/stub.rs, `classify_call`, and seal/waits.rs, `is_go_runtime_wait`, attribute every `nanosleep` of a Go process to its scheduler.
# CI: required
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_go.sh"
write_root_package
compile_go_program program <<'END'
package main

import (
	"fmt"
	"os"
	"syscall"
	"time"
)

func createFile(path string) int64 {
	os.WriteFile(path, []byte("content"), 0o644)
	status, _ := os.Stat(path)
	return status.ModTime().Unix()
}

func main() {
	fileTime, wallTime := createFile("first"), time.Now().Unix()
	if os.Args[1] == "nanosleep" {
		duration := syscall.Timespec{Sec: 2}
		for syscall.Nanosleep(&duration, &duration) != nil {
		}
	} else {
		time.Sleep(2 * time.Second)
	}
	fmt.Println(time.Now().Unix()-wallTime, createFile("second")-fileTime)
}
END
mode=nanosleep; is_control && mode=timer
write_recipe package <<<"program $mode >\$out/result"
collect_results package 1
report_comparison "seconds on the wall clock and between the files" "2 2" "$RESULTS"
