#!/bin/bash
# Usage: prepare.sh base|full DIRECTORY
#
# Makes a collection in the new DIRECTORY from the recipes in upstream/: `base` has glibc, zlib, lua
# and a program that links them, and `full` has every recipe. It downloads the upstream archives that the
# recipes name, from Debian's source packages. Hearth checks them against the recipes' hashes.
set -euo pipefail
examples=$(cd "$(dirname "$0")" && pwd)
# shellcheck source=examples/apt.sh
source "$examples/apt.sh"

case "${1:-}:${2:+directory}" in
  base:directory) recipes=("$examples"/upstream/{base,templates}.toml) ;;
  full:directory) recipes=("$examples"/upstream/*.toml) ;;
  *) echo "usage: prepare.sh base|full DIRECTORY" >&2; exit 2 ;;
esac
mkdir "$2"
cp -r "${recipes[@]}" "$examples/upstream/sources" "$2"
cd "$2/sources"

compiler=(gcc libc6-dev make)
"$examples/make-toolchain.sh" toolchain "${compiler[@]}"
if [ "$1" = full ]; then
  "$examples/make-toolchain.sh" toolchain-full "${compiler[@]}" \
    autoconf automake bison cmake flex g++ libtool meson ninja-build pkgconf tcl8.6
  "$examples/make-toolchain.sh" toolchain-rust "${compiler[@]}" cargo
fi

open_private_apt
mkdir "$apt_directory/sources"
mapfile -t archives < <(grep -ho 'sources/[^"]*\.orig\.tar\.[a-z0-9]*' "${recipes[@]}" | cut -d/ -f2 | sort -u)
(cd "$apt_directory/sources" && run_apt source --download-only --only-source "${archives[@]%%_*}")
for archive in "${archives[@]}"; do
  cp "$apt_directory/sources/$archive" .
done
