#!/bin/bash
# CI: required
# X4, X5. Trigger: a Go program waits for 200 ms with each kind of timer, while other goroutines allocate memory and use a pipe.
# Expected: each wait advances the wall clock by its duration, and a stopped timer by nothing, however the program is linked.
# Seen: the clock advances by an amount that depends on the machine. CONTROL=1 starts no other goroutine.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_go.sh"
write_root_package
cat >"$WORK/source" <<'END'
package main

import (
	"fmt"
	"os"
	"time"
)

const duration = 200 * time.Millisecond

var buffer []byte

// measureWait prints the wall clock time that wait takes, in tenths of a second.
func measureWait(wait func()) {
	start := time.Now().UnixNano()/1e6
	wait()
	fmt.Print((time.Now().UnixNano()/1e6 - start + 50) / 100)
}

func main() {
	if os.Args[1] == "busy" {
		reader, writer, _ := os.Pipe()
		go func() {
			for {
				buffer = make([]byte, 1<<16)
				writer.Write(buffer[:1])
				reader.Read(buffer)
			}
		}()
	}
	measureWait(func() { time.Sleep(duration) })
	measureWait(func() { <-time.After(duration) })
	timer := time.NewTimer(time.Hour)
	measureWait(func() { timer.Reset(duration); <-timer.C })
	measureWait(func() { timer.Reset(duration); <-timer.C })
	done := make(chan bool)
	measureWait(func() { time.AfterFunc(duration, func() { done <- true }); <-done })
	var ticker *time.Ticker
	measureWait(func() { ticker = time.NewTicker(duration); <-ticker.C; <-ticker.C; ticker.Stop() })
	measureWait(func() {
		// Go has this method from 1.15.
		if resettable, hasReset := interface{}(ticker).(interface{ Reset(time.Duration) }); hasReset {
			resettable.Reset(duration)
		} else {
			ticker = time.NewTicker(duration)
		}
		<-ticker.C
		ticker.Stop()
	})
	reader, writer, _ := os.Pipe()
	measureWait(func() { reader.SetReadDeadline(time.Now().Add(duration)); reader.Read(make([]byte, 1)) })
	measureWait(func() { writer.SetWriteDeadline(time.Now().Add(duration)); writer.Write(make([]byte, 1<<17)) })
	reader.Close()
	measureWait(func() {
		time.NewTimer(duration).Stop()
		for start := time.Now(); time.Since(start) < 2*duration; {
		}
		time.Sleep(time.Millisecond)
	})
}
END
compile_go_program plain <"$WORK/source"
compile_go_program stripped '-ldflags=-s -w -buildid=' <"$WORK/source"
compile_go_program relocatable -buildmode=pie <"$WORK/source"
mode=busy; is_control && mode=idle
write_recipe package <<<"for program in plain stripped relocatable; do \$program $mode; echo; done >\$out/result"
collect_results package 1
report_comparison "tenths of a second for each wait" 2222242220 "$RESULTS"
