#!/bin/bash
# X4, X5. Trigger: a Go program sleeps for 3 s while two other goroutines exchange bytes through pipes.
# Expected: the process sees the sleep's duration, so a wall clock deadline 2 s ahead has passed.
# Seen: the wall clock has hardly advanced, and the deadline is still ahead. CONTROL=1 exchanges no bytes.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_go.sh"
write_root_package
compile_go_program check-expiry <<'END'
package main

import (
	"fmt"
	"os"
	"time"
)

func forwardBytes(reader, writer *os.File) {
	for buffer := make([]byte, 1); ; {
		reader.Read(buffer)
		writer.Write(buffer)
	}
}

func main() {
	requestReader, requestWriter, _ := os.Pipe()
	responseReader, responseWriter, _ := os.Pipe()
	go forwardBytes(requestReader, responseWriter)
	go forwardBytes(responseReader, requestWriter)
	if os.Args[1] == "exchange" {
		requestWriter.Write([]byte{0})
	}
	start := time.Now().UnixNano()/1e6
	time.Sleep(3 * time.Second)
	fmt.Println(time.Now().UnixNano()/1e6 - start)
}
END
mode=exchange; is_control && mode=idle
write_recipe package <<<"check-expiry $mode >\$out/result"
collect_results package 1
echo "time.Sleep(3 s) advanced the wall clock by $RESULTS ms; outside the sandbox by $("$ROOT/bin/check-expiry" "$mode") ms"
((RESULTS >= 2000))
