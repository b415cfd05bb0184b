#!/bin/bash
# X4, X5. Trigger: a recipe runs `go build`, and afterwards writes a file.
# Expected: the file has the same time in every build, as after `make -j`.
# Seen: the second differs, and so does any tar, zip or gzip file made afterwards. CONTROL=1 runs `gofmt` instead.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_go.sh"
write_root_package date mkdir
# Go's standard library contains test keys.
sed -i 's|path = "sources/root"|&, allow.private_keys = ["opt/go/src/"]|' "$COLLECTION/root.toml"
go_root=$(go env GOROOT)
mkdir -p "$ROOT/opt/go/pkg"
tar -C "$go_root" --dereference --hard-dereference --exclude=testdata --exclude=src/cmd -c bin src VERSION pkg/tool pkg/include |
  tar -C "$ROOT/opt/go" -x || fail_setup "cannot copy $go_root"
command="go build ${BUILD_ARGUMENTS:--trimpath -o program main.go}"; is_control && command='gofmt main.go'
write_recipe package <<END
export GOROOT=/opt/go GOCACHE=/tmp/go-cache GOPATH=/tmp/go GOPROXY=off CGO_ENABLED=0
echo 'package main; import "fmt"; func main() { fmt.Println(1) }' >main.go
# Go 1.23 and later would start a background process for telemetry.
mkdir -p .config/go/telemetry; echo off >.config/go/telemetry/mode
/opt/go/bin/$command
echo content >generated
date -r generated +%T.%N >\$out/result
END
collect_results package 1
first_time=$RESULTS
for _ in $(seq 9); do
  collect_results package 1
  [[ $RESULTS == "$first_time" && $SECONDS -lt 240 ]] || break
done
report_comparison "the file time in a repeated build" "$first_time" "$RESULTS"
