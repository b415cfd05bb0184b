#!/bin/bash
# CI: skipped, it is slow
# X4 (docs/sealing.md: `/dev/urandom` gives bytes from `seal.seed`).
# Trigger: a Go program sends 4 MB of /dev/urandom over a loopback connection with `io.CopyN`, which calls `sendfile` on a non-blocking socket.
# Expected: the receiver's hash is the same in each build. Got: each EAGAIN discards random bytes. CONTROL=1 copies with `read` and `write`.
# shellcheck disable=SC2016
. "$(dirname "$0")/../lib/sandbox_go.sh"
source=device; is_control && source='struct{ io.Reader }{device}'
write_root_package
compile_go_program transfer <<SOURCE
package main
import ("crypto/sha256"; "fmt"; "io"; "net"; "os"; "os/exec")
func main() {
	if len(os.Args) > 1 {
		connection, _ := net.Dial("tcp", os.Args[1])
		connection.(*net.TCPConn).SetWriteBuffer(4096)
		device, _ := os.Open("/dev/urandom")
		io.CopyN(connection, $source, 4000000)
		return
	}
	listener, _ := net.Listen("tcp", "127.0.0.1:7000")
	exec.Command("/bin/transfer", "127.0.0.1:7000").Start()
	connection, _ := listener.Accept()
	hash := sha256.New()
	count, _ := io.Copy(hash, connection)
	fmt.Printf("%d %x\n", count, hash.Sum(nil))
}
SOURCE
write_recipe package <<<'transfer >$out/result'
collect_results package 4
echo "$RESULTS"
report_comparison "distinct outputs of 4 builds" 1 "$(wc -l <<<"$RESULTS")"
