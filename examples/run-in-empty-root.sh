#!/bin/bash
# Usage: run-in-empty-root.sh COLLECTION [COMMAND...]
#
# Builds the collection, and puts every package but the toolchains into a root that has only /pkg.
# Checks that each program and library there finds all of its libraries, and then runs COMMAND there.
set -euo pipefail

collection=${1:?usage: run-in-empty-root.sh COLLECTION [COMMAND...]}
root=$(mktemp -d)
trap 'rm -rf "$root"' EXIT
mkdir "$root/pkg"
report=$("${HEARTH:-hearth}" build "$collection" --json --quiet)
jq -r '.[] | select(.name | startswith("toolchain") | not) | "\(.name) \(.path)"' <<< "$report" |
  while read -r name path; do cp -a "$path" "$root/pkg/$name"; done

run_in_root() { unshare --map-root-user --root "$root" "$@"; }

(cd "$root" && find pkg -type f \( -perm -100 -o -name '*.so*' \)) | while read -r path; do
  if cmp -s -n 4 "$root/$path" "$root/pkg/glibc/lib/libc.so.6" && [[ $path != */ld-linux* ]]; then
    run_in_root /pkg/glibc/lib/ld-linux-x86-64.so.2 --list "/$path" > /dev/null
    if [[ $path != pkg/glibc/* ]] && grep -qaF /lib64/ld-linux <(head -c 4096 "$root/$path"); then
      echo "error: /$path uses the host's dynamic linker" >&2
      exit 1
    fi
  fi
done
[ $# = 1 ] || run_in_root "${@:2}"
