#!/bin/bash
# Usage: prepare.sh DIRECTORY
#
# Makes the collection of test suites in the new DIRECTORY, from Debian's packages.
set -euo pipefail
suites=$(cd "$(dirname "$0")" && pwd)

mkdir "${1:?usage: prepare.sh DIRECTORY}" "$1/sources"
cp "$suites/suites.toml" "$1"
"$suites/../make-toolchain.sh" "$1/sources/toolchain" gcc g++ golang-go libc6-dev libpython3.11-testsuite make \
  netbase procps python3 python3-distutils python3-lib2to3 python3-venv tzdata
# Several tests look up the superuser.
echo 'root:x:0:0::/root:/bin/sh' >> "$1/sources/toolchain/etc/passwd"
echo 'root:x:0:' >> "$1/sources/toolchain/etc/group"
