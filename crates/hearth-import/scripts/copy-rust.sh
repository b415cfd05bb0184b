#!/bin/bash
# Usage: copy-rust.sh DIRECTORY
# Copies the active Rust toolchain to the new DIRECTORY, and prints its version.
set -euo pipefail
target=x86_64-unknown-linux-gnu
sysroot=$(rustc --print sysroot)
if [ ! -f "$sysroot/lib/rustlib/manifest-rustc-$target" ] || [ ! -x "$sysroot/bin/cargo" ]; then
  echo "$sysroot is not an official Rust toolchain for $target; install one with rustup" >&2
  exit 1
fi
mkdir -p "$1/bin" "$1/lib/rustlib"
cp -L "$sysroot"/bin/{cargo,rustc} "$1/bin"
cp -P "$sysroot"/lib/{libLLVM,librustc_driver}* "$1/lib"
cp -RP "$sysroot/lib/rustlib/$target" "$1/lib/rustlib"
rustc --version | cut -d ' ' -f 2
