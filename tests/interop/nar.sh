#!/usr/bin/env bash
# Checks that `nix-store --dump` yields the archive whose hash `hearth hash` prints.
set -euo pipefail
# shellcheck source=tests/interop/lib/common.sh
source "$(dirname "$0")/lib/common.sh"

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

tree=$work_directory/tree
mkdir -p "$tree/empty directory" "$tree/a/b/c"
for size in 0 1 7 8 9 524287 524288 3000001; do
  head -c "$size" /dev/urandom >"$tree/a/size-$size"
done
# Byte order differs from locale order and from path order for these names.
for name in B a- a.b a0 ä $'\xff\xfe' $'line\nbreak' .hidden; do
  printf '%s' "$name" >"$tree/$name"
done
for mode in 755 700 645 4644; do
  install -m "$mode" /dev/null "$tree/a/b/mode-$mode"
done
ln "$tree/B" "$tree/hard-link"
ln -s ../../B "$tree/a/b/relative"
ln -s /nonexistent "$tree/dangling"
ln -s a "$tree/directory-link"

for path in "$tree" "$tree/empty directory" "$tree/a/size-9" "$tree/a/b/mode-755" \
  "$tree/dangling" "$tree/directory-link" /usr/include; do
  expected=$(nix-store --dump "$path" | b3sum --no-names)
  actual=$("$HEARTH" hash "$path")
  if [ "$actual" != "$expected" ]; then
    report_failure "$path: hearth hash printed $actual, but nix-store --dump hashes to $expected"
  fi
done
echo "hearth hash agrees with nix-store --dump"
