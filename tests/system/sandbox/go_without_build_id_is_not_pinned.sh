#!/bin/bash
# CI: required
# X4. Trigger: a Go program that was linked with `-ldflags=-buildid=`, as is usual for reproducible builds, reads crypto/rand
# from one goroutine. Expected: the same bytes in every build. Seen: other bytes each time. CONTROL=1 keeps the build id.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_go.sh"
write_root_package
options=(-ldflags=-buildid=); is_control && options=()
compile_go_program generate "${options[@]}" <<'END'
package main

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"runtime"
)

func main() {
	hash := sha256.New()
	for index := 0; index < 200; index++ {
		if _, err := io.CopyN(hash, rand.Reader, 16); err != nil {
			panic(err)
		}
		runtime.GC()
	}
	fmt.Printf("%x\n", hash.Sum(nil)[:4])
}
END
write_recipe package <<<"generate >\$out/result"
collect_results package 4
report_comparison "distinct random streams of 4 builds ($(xargs <<<"$RESULTS"))" 1 "$(wc -l <<<"$RESULTS")"
