# shellcheck shell=sh disable=SC2154,SC2164
output_directory=$out
export DEB_BUILD_OPTIONS="parallel=$JOBS${build_options:+ $build_options}" LC_ALL=C.UTF-8 LANG=C.UTF-8
export PATH=/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin:/usr/games
unset out script JOBS SOURCE_DATE_EPOCH LDFLAGS LD_RUN_PATH CPATH LIBRARY_PATH PKG_CONFIG_PATH CMAKE_PREFIX_PATH

# Those of a .buildinfo, one on each line.
if [ "$buildinfo_variables" ]; then
  unset DEB_BUILD_OPTIONS LC_ALL LANG
  while read -r line; do [ -z "$line" ] || export "${line?}"; done <<END
$buildinfo_variables
END
fi

# shellcheck source=/dev/null
if [ -f /src/functions ]; then . /src/functions; fi

# A root has no lists of apt, so the recipe pins what `apt-cache dumpavail` prints.
if [ -f /src/available ]; then
  mkdir /tmp/apt-cache
  echo '#!/bin/sh' >/tmp/apt-cache/apt-cache
  cat >>/tmp/apt-cache/apt-cache <<'END'
if [ "$*" = dumpavail ]; then exec cat /src/available; fi
exec /usr/bin/apt-cache "$@"
END
  chmod +x /tmp/apt-cache/apt-cache
  PATH=/tmp/apt-cache:$PATH
fi

# Prints the archive's changelog entry of the binary-only rebuild, or else an equivalent one.
print_rebuild_entry() {
  dpkg-deb --fsys-tarfile /src/changelog |
    tar -xO --wildcards --occurrence './usr/share/doc/*/changelog*.amd64.gz' | gzip -d ||
    printf '%s (%s) unstable; urgency=low, binary-only=yes\n\n  * Rebuild.\n\n -- %s  %s\n' \
      "$(dpkg-parsechangelog -S Source)" "$rebuild_version" \
      "$(dpkg-parsechangelog -S Maintainer)" "$(dpkg-parsechangelog -S Date)"
  echo
}

mkdir -p /build/files "$parent_directory"
index=0
for name in $files; do
  ln -s "/src/file$index" "/build/files/$file_prefix$name"
  index=$((index + 1))
done
for build_type in $build_types; do
  cd "$parent_directory"
  if [ -d "$directory" ]; then mv "$directory" /build/previous; fi
  dpkg-source --no-check --no-copy --extract /build/files/*.dsc "$directory"
  cd "$directory"
  if [ -f /src/versionless_patch ]; then apply_versionless_patch /src/versionless_patch; fi
  if [ "$rebuild_version" ] && [ "$build_type" = any ]; then
    print_rebuild_entry | cat - debian/changelog >/build/changelog
    mv /build/changelog debian/changelog
  fi
  dpkg-buildpackage --build="$build_type" --no-sign
  if [ -f /src/versionless_patch ]; then check_patched_build; fi
done

# Each binary's output has its own stanza, and `out` has all of them.
cd "$output_directory"
for name in $binaries; do
  mkdir "$name"
  cp "$parent_directory/$name"_*.deb "$name"
  set -- "$name"/*.deb
  printf '%s\nFilename: %s\nSize: %s\nSHA256: %.64s\n\n' \
    "$(dpkg-deb --field "$1")" "$1" "$(stat -c %s "$1")" "$(sha256sum "$1")" >"$name/Packages"
  cat "$name/Packages" >>Packages
done
