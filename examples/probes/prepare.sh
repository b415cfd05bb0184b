#!/bin/bash
# Usage: prepare.sh DIRECTORY
#
# Makes the collection of probes in the new DIRECTORY. It compiles them with the host's cc, rustc and go.
set -euo pipefail
probes=$(cd "$(dirname "$0")" && pwd)

mkdir "${1:?usage: prepare.sh DIRECTORY}"
cp -r "$probes/probes.toml" "$probes/sources" "$1"
cd "$1/sources"
cc -pthread probe.c -o c-dynamic
cc -pthread -static probe.c -o c-static
rustc --edition 2021 -O probe.rs -o rust
go vet probe.go
go build -o go probe.go
"$probes/../make-toolchain.sh" toolchain make python3
