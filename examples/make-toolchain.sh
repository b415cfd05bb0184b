#!/bin/bash
# Usage: make-toolchain.sh DIRECTORY [PACKAGE...]
#
# Unpacks a shell, the basic utilities and the given Debian packages into the new DIRECTORY, for use
# as a recipe's root dependency. No maintainer script runs, so this script makes their links itself.
set -euo pipefail
umask 022
# shellcheck source=examples/apt.sh
source "$(dirname "$0")/apt.sh"

root=${1:?usage: make-toolchain.sh DIRECTORY [PACKAGE...]}
shift
mkdir "$root"
open_private_apt
run_apt install --download-only --no-install-recommends --yes \
  bash bzip2 coreutils dash diffutils findutils grep gzip mawk sed tar xz-utils "$@"

for name in bin lib lib64 sbin; do
  mkdir -p "$root/usr/$name"
  ln -s "usr/$name" "$root/$name"
done
for package in "$apt_directory"/cache/archives/*.deb; do
  dpkg-deb --fsys-tarfile "$package" |
    tar -x -C "$root" --keep-directory-symlink --no-same-owner --no-same-permissions \
      --exclude=./usr/share/{doc,info,lintian,locale,man} --exclude='*lib?san.*' --exclude='*lto-dump*'
done

for link in aclocal:aclocal-1.16 automake:automake-1.16 awk:mawk c++:g++ cc:gcc tclsh:tclsh8.6 which:which.debianutils; do
  if [ -e "$root/usr/bin/${link#*:}" ]; then
    ln -sf "${link#*:}" "$root/usr/bin/${link%:*}"
  fi
done
echo 'builder:x:1000:1000::/build:/bin/sh' > "$root/etc/passwd"
echo 'builder:x:1000:' > "$root/etc/group"
echo '127.0.0.1 localhost' > "$root/etc/hosts"
chmod -R u+w,a+rX "$root"
