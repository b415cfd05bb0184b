#!/bin/bash
# Usage: prepare.sh DIRECTORY SOURCE_PACKAGE...
#
# Makes a collection in the new DIRECTORY that builds Debian source packages with dpkg-buildpackage.
# Each .deb file is one import. A builder composes each build root from them, in two layers: one
# that all recipes share, and one with the source package's other build dependencies.
set -euo pipefail
examples=$(cd "$(dirname "$0")/.." && pwd)
# shellcheck source=examples/apt.sh
source "$examples/apt.sh"

[ $# -ge 2 ] || { echo "usage: prepare.sh DIRECTORY SOURCE_PACKAGE..." >&2; exit 2; }
mkdir "$1" "$1/sources" "$1/sources/debs"
cd "$1"
open_private_apt
essential=('?essential' mawk)
"$examples/make-toolchain.sh" sources/bootstrap "${essential[@]}"
for name in group passwd; do
  cp "sources/bootstrap/usr/share/base-passwd/$name.master" "sources/bootstrap/etc/$name"
done

# Downloads the files that the apt command "$@" would install, and prints their names in order.
download_packages() {
  local options=(--no-install-recommends --yes -o "Dir::Cache::Archives=$apt_directory/empty-cache")
  mkdir -p "$apt_directory/empty-cache/partial"
  run_apt "$@" "${options[@]}" --print-uris | awk '/^\047/ { print $2 }' | sort
  run_apt "$@" "${options[@]:0:2}" --download-only >&2
}

# Prints a root layer that installs the files named on standard input.
print_layer() {
  local names
  names=$(sed 's/_.*/",/; s/^/"deb./' | paste -sd ' ')
  [ -n "$names" ] || return 0
  cat <<END
[[package.command.root_layers]]
dependencies = [$names]
script = '''
export DEBIAN_FRONTEND=noninteractive
dpkg --force-depends --force-unsafe-io --unpack /pkg/deb.*
dpkg --force-confold --configure --pending
rm -f /var/log/*.log /var/cache/ldconfig/aux-cache
'''
END
}

download_packages install "${essential[@]}" usr-is-merged build-essential debhelper fakeroot >"$apt_directory/base"
for name in "${@:2}"; do
  mkdir "sources/$name"
  (cd "sources/$name" && run_apt source --download-only --only-source "$name")
  {
    cat <<END
[[package]]
name = "$name"
[package.command]
root = "bootstrap"
sources.package.path = "sources/$name"
script = '''
output_directory=\$out
export DEB_BUILD_OPTIONS="parallel=\$JOBS" LC_ALL=C.UTF-8
unset out JOBS LDFLAGS LD_RUN_PATH SOURCE_DATE_EPOCH
dpkg-source --no-check -x /src/package/*.dsc source
(cd source && dpkg-buildpackage -b -uc)
cp ./*.deb \$output_directory
'''
END
    print_layer <"$apt_directory/base"
    download_packages build-dep --only-source "$name" | comm -23 - "$apt_directory/base" | print_layer
  } >"$name.toml"
done

cp "$apt_directory"/cache/archives/*.deb sources/debs
{
  printf '[[package]]\nname = "bootstrap"\nimport.path = "sources/bootstrap"\n'
  for path in sources/debs/*; do
    file=${path##*/}
    printf '\n[[package]]\nname = "deb.%s"\nimport.path = "%s"\n' "${file%%_*}" "$path"
  done
} >imports.toml
