#!/bin/bash
# Needs: host network
# X4, X5, and docs/sealing.md: "In a program from Go 1.14 or later, `time.Sleep` ... count as timeouts". It installs Go 1.26 with micromamba.
# Trigger: a program that imports "C" sleeps for 1 s while other goroutines use a pipe.
# Expected: the wall clock advances by 1 s. Seen: by 0 s. CONTROL=1 omits the import.
# Cause: seal/go_symbols.rs, `find_functions`. From Go 1.26 the table has no text address, and the fallback takes the entry point for
# `_rt0_amd64_linux`. An external linker makes it the C library's `_start`, so no breakpoint is set.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_go.sh"
micromamba create --quiet --yes --no-deps --prefix "$WORK/conda" --channel conda-forge go=1.26 >/dev/null || fail_setup "cannot install Go 1.26"
export GOROOT=$WORK/conda/go PATH=$WORK/conda/go/bin:$PATH
write_root_package
import='import "C"'; is_control && import=
cat >"$WORK/program.go" <<END
package main

$import
import (
	"fmt"
	"io"
	"os"
	"time"
)

func main() {
	reader, writer, _ := os.Pipe()
	go io.Copy(io.Discard, reader)
	go func() {
		for {
			writer.WriteString("x")
		}
	}()
	start := time.Now().UnixMilli()
	time.Sleep(time.Second)
	fmt.Println((time.Now().UnixMilli() - start) / 100)
}
END
GOCACHE=$WORK/go-cache GOPATH=$WORK/go CC=gcc CGO_ENABLED=1 GOMAXPROCS=2 go build -o "$ROOT/bin/program" "$WORK/program.go" ||
  fail_setup "cannot compile program"
write_recipe package <<<"program >\$out/result"
collect_results package 3
report_comparison "tenths of a second on the wall clock in 3 builds" 10 "${RESULTS//$'\n'/ }"
