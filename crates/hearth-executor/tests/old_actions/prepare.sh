#!/usr/bin/env bash
# Writes the collection of old actions to the new directory $1. With a released binary as $2, also
# prints the output that it builds for each package, which is the content of <revision>.txt.
set -euo pipefail
fixtures=$(dirname "$0") root=$1/root
mkdir -p "$root/bin"
cp "$fixtures/recipes.toml" "$1"
[[ $# -gt 1 && $("$2" --version) == *" 0.1.0"* ]] || cp "$fixtures/unpacked_inputs.toml" "$1"
for name in sh cat chmod cp ln mkdir mkfifo rm sleep stat touch; do
  path=$(type -P "$name")
  cp "$path" "$root/bin"
  ldd "$path" | grep -o '/[^ ]*' | xargs cp -Lu --parents -t "$root"
done
cc -O2 -w -static "$fixtures/probe.c" -o "$root/bin/probe"
cc -O2 -w -no-pie -DLARGE_ARRAY "$fixtures/probe.c" -o "$root/bin/large-probe"
[ $# -gt 1 ] || exit 0
sed -n 's/^name = "\(.*\)"/\1/p' "$1"/*.toml | grep -v '^input-' | LC_ALL=C sort | while read -r name; do
  options=(--no-fetch)
  [[ $name != serial-* ]] || options+=(--serial)
  output=$("$2" -q build "${options[@]}" "$1" "$name" | sed -n "s|^$name .*/||p") || output=failure
  echo "$name $output"
done
