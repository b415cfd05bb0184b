#!/usr/bin/env bash
# Unpacks the two newest versions of each Debian package, for `hearth-bench upgrade`.
# Usage: debian_updates.sh OUTPUT_DIRECTORY PACKAGE...
set -euo pipefail

output_directory=$1
shift
for package in "$@"; do
    mapfile -t versions < <(apt-cache madison "$package" | awk '{print $3}' | uniq)
    if ((${#versions[@]} < 2)); then
        echo "skipping $package: apt lists ${#versions[@]} versions, expected at least 2" >&2
        continue
    fi
    mkdir -p "$output_directory/$package"
    (
        cd "$output_directory/$package"
        for tree in "new=${versions[0]}" "old=${versions[1]}"; do
            apt-get download -qq "$package=${tree#*=}"
            dpkg-deb --extract ./*.deb "${tree%%=*}"
            rm ./*.deb
        done
    )
done
