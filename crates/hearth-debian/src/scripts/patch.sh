# shellcheck shell=sh disable=SC2154,SC2164,SC2016
# $HOME/a is the source before the patch, and $HOME/b is the archive's source under the patched quilt series.
report_error() {
  echo "error: $*" >&2
  exit 1
}

# Fails if the tree $2 has the result of a hunk of the patch $1, which `patch` would repeat wherever its context recurs.
# A hunk without new lines would match any file.
check_not_applied() {
  if sed 's/^@@ .* +[0-9]*,0 @@.*//' "$1" | LC_ALL=C patch -d "$2" -p1 -Rf -F0 --dry-run --verbose 2>&1 | grep -a '^Hunk.* succeeded'; then
    report_error "the source already has a change of $1; remove that hunk, or give it more context"
  fi
}

apply_once() {
  check_not_applied "$1" .
  patch -p1 -Nt -F0 --no-backup-if-mismatch <"$1"
}

# Prints the file type, the owner's permissions, and the content's digest or the symlink's target.
describe_entry() {
  find "$1" -prune ! -type d -printf '%.4M %l' -type f -exec sh -c 'sha256sum <"$0"' {} \; 2>/dev/null || true
}

# Prints the names of the quilt patches that the patch adds or changes.
list_changed_patches() {
  find debian/patches -type f ! -name '*series' ! -name '00list*' ! -name 'README*' -printf '%P\n' 2>/dev/null | while read -r name; do
    cmp -s "debian/patches/$name" "$HOME/a/debian/patches/$name" || printf '%s\n' "$name"
  done
}

# Applies the file $1 to the extracted source in the working directory, once and completely, or fails.
apply_patch() {
  rm -rf "$HOME"/a "$HOME"/b
  cp -a . "$HOME"/a
  apply_once "$1"
  list_changed_patches >"$HOME"/unverified
  if ! grep -qsF '3.0 (quilt)' debian/source/format || [ -z "$(diff -rqN "$HOME"/a/debian/patches debian/patches 2>/dev/null)" ]; then return; fi
  # dpkg-buildpackage skips a quilt patch that is changed or does not apply, so the series starts again.
  dpkg-source --no-check --no-copy --skip-patches --extract "$HOME"/files/*.dsc "$HOME"/b
  rm -rf "$HOME"/b/debian .pc
  cp -a debian "$HOME"/b
  (cd "$HOME"/b && mkdir -p .pc && perl -MDpkg::Source::Quilt -e '$quilt = Dpkg::Source::Quilt->new("."); $quilt->push(verbose => 1) while $quilt->next')
  mv "$HOME"/b/.pc .
  while read -r name; do
    if grep -qsxF "$name" .pc/applied-patches; then
      check_not_applied "debian/patches/$name" ".pc/$name"
    elif [ ! -e "$HOME/a/debian/patches/$name" ]; then
      report_error "debian/patches/series does not list $name"
    fi
  done <"$HOME"/unverified
  : >"$HOME"/unverified
  # .pc has a backup of each file that either series changes.
  for tree in "$HOME"/a .; do
    grep -s . "$tree"/.pc/applied-patches | while read -r name; do find "$tree/.pc/$name" ! -type d -printf '%P\n' || true; done
  done | sort -u | while IFS= read -r name; do merge_series_change "$name"; done
}

# Brings the change of the file $1 between the two series into the working directory, unless the patch has made it too.
merge_series_change() {
  old=$(describe_entry "$HOME/a/$1") new=$(describe_entry "$HOME/b/$1") patched=$(describe_entry "./$1")
  if [ "$new" = "$old" ] || [ "$new" = "$patched" ]; then return; fi
  if [ "$patched" = "$old" ]; then
    rm -f "./$1"
    if [ "$new" ]; then (cd "$HOME"/b && cp -a --parents "./$1" "$OLDPWD"); fi
    return
  fi
  case $new:$patched in -*:-*) ;; *) report_error "the patch and its quilt series make conflicting changes to $1" ;; esac
  if [ "${new%% *}" != "${old%% *}" ]; then chmod --reference="$HOME/b/$1" "./$1"; fi
  if cmp -s "$HOME/b/$1" "./$1" || (cd "$HOME" && diff -uNa "a/$1" "b/$1" >series.patch); then return; fi
  if patch -p1 -f -F0 --dry-run <"$HOME"/series.patch >/dev/null; then
    apply_once "$HOME"/series.patch
  elif [ ! -s "$HOME/b/$1" ] || ! patch -p1 -Rf -F0 --dry-run <"$HOME"/series.patch >/dev/null; then
    report_error "the patch and its quilt series make conflicting changes to $1"
  else
    # The reverse match proves nothing if the file had those lines before the patch.
    check_not_applied "$HOME"/series.patch "$HOME"/a
  fi
}

# Applies the file $1 without its hunks for debian/changelog.
apply_versionless_patch() {
  perl -0777 -pe 's{^(diff .*\n(index .*\n)?)?--- .*\n\+\+\+ [^/\n]*/debian/changelog(\t.*)?\r?\n((?!--- .*\n\+\+\+ )([-+ \t\\@].*|\r?)\n)*}{}mg;
    $_ = "" unless /^(@@|diff --git) /m' <"$1" >"$HOME"/versionless.patch
  apply_patch "$HOME"/versionless.patch
}

# Prints the fields of the control file $2 that decide whether the binary $1 is built.
print_build_conditions() {
  awk -v name="$1" '/^Package:/ { is_selected = $2 == name } is_selected && /^(Package|Architecture|Build-Profiles):/' "$2"
}

# Fails if the build has not applied a patch in debian/patches, or has produced a binary that is no output because the patch adds it.
check_patched_build() {
  while read -r name; do
    grep -qsxF "$name" .pc/applied-patches ||
      patch -p1 -Rf -F0 --dry-run <"debian/patches/$name" >/dev/null || patch -p0 -Rf -F0 --dry-run <"debian/patches/$name" >/dev/null ||
      report_error "the build did not apply debian/patches/$name; list it in the series, or change the source's files directly"
  done <"$HOME"/unverified
  for file in ../*.deb; do
    name=${file#../} && name=${name%%_*}
    case " $binaries " in *" ${name%-dbgsym} "* | *" $name "*) continue ;; esac
    [ "$(print_build_conditions "$name" debian/control)" = "$(print_build_conditions "$name" "$HOME"/a/debian/control)" ] ||
      report_error "the patch adds the binary $name, but only the archive's binaries are outputs"
  done
}
