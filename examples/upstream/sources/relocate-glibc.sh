#!/bin/bash
# Copies the root's C library to $out, and replaces the paths from which it would load the host's code.
set -euo pipefail
library_directory=${out:?}/lib
system_directory=/usr/lib/x86_64-linux-gnu

# Usage: replace_path FILE OLD NEW
# Replaces the whole C string OLD. Leading slashes pad NEW, because the code knows the length.
replace_path() {
  local padding
  ((${#3} <= ${#2})) || { echo "$3 is longer than $2; shorten the package name" >&2; exit 1; }
  printf -v padding '%*s' $((${#2} - ${#3})) ''
  grep -qazxF "$2" "$1"
  sed -zi "s|^$2\$|${padding// //}$3|" "$1"
}

mkdir "$library_directory"
cd "$library_directory"
cp -rL $system_directory/{ld-linux-x86-64.so.2,gconv,lib{c,m}.so.6,lib{dl,resolv}.so.2,libpthread.so.0} \
  $system_directory/lib{anl,crypt,gcc_s,mvec,rt,util}.so.1 .
chmod -R u+w .

replace_path ld-linux-x86-64.so.2 /lib/x86_64-linux-gnu/ "$library_directory/"
for path in $system_directory/ /lib/ /usr/lib/; do
  replace_path ld-linux-x86-64.so.2 "$path" /pkg/
done
for path in /etc/ld.so.cache /etc/ld.so.preload; do
  replace_path ld-linux-x86-64.so.2 "$path" /pkg/.absent
done
for name in gconv gconv/gconv-modules.cache; do
  replace_path libc.so.6 $system_directory/$name "$library_directory/$name"
done

# GCC reads a file of this name from LIBRARY_PATH, so dependents need no flag to use this linker.
gcc -dumpspecs | sed "s|/lib64/ld-linux|$library_directory/ld-linux|" > specs
