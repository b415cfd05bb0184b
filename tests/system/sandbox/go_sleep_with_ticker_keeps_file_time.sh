#!/bin/bash
# CI: required
# X5. Trigger: a Go program writes a file, sleeps for 2 s and writes another, while a ticker fires every 100 ms.
# Expected: "any change after a sleep" is later by the sleep's whole seconds, so the files' seconds differ.
# Seen: both have the same second, although time.Now() has advanced by 2 s. CONTROL=1 has no ticker.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_go.sh"
write_root_package
compile_go_program compare-times <<'END'
package main

import (
	"fmt"
	"os"
	"time"
)

// createFile returns the new file's modification time in seconds.
func createFile(path string) int64 {
	os.WriteFile(path, []byte("content"), 0o644)
	status, err := os.Stat(path)
	if err != nil {
		panic(err)
	}
	return status.ModTime().Unix()
}

func main() {
	if os.Args[1] == "ticker" {
		go func() {
			for range time.Tick(100 * time.Millisecond) {
			}
		}()
	}
	firstTime := createFile("first")
	time.Sleep(2 * time.Second)
	fmt.Println(createFile("second") > firstTime)
}
END
mode=ticker; is_control && mode=idle
write_recipe package <<<"compare-times $mode >\$out/result"
collect_results package 1
report_comparison "a file written after time.Sleep(2 s) has a later second" true "$RESULTS"
