# shellcheck shell=sh disable=SC2154,SC2164,SC2016
# Applies the file $1 to the extracted source in the working directory, completely or not at all.
apply_patch() {
  rm -rf "$HOME"/a "$HOME"/b
  cp -a . "$HOME"/a
  patch -p1 --force --no-backup-if-mismatch <"$1"
  changes=$(diff -rqN "$HOME"/a/debian/patches debian/patches 2>/dev/null) || true
  if [ -z "$changes" ]; then return; fi
  if ! grep -qsF '3.0 (quilt)' debian/source/format; then
    grep -qE 'quilt|patch' debian/rules && return
    echo 'error: this source does not apply debian/patches; change its files directly' >&2
    exit 1
  fi
  for name in $(cd debian/patches && find . -type f ! -name '*series' ! -name 'README*' -printf '%P\n'); do
    if [ ! -e "$HOME/a/debian/patches/$name" ] && ! awk '{ print $1 }' debian/patches/*series | grep -qxF "$name"; then
      echo "error: debian/patches/series does not list $name" >&2
      exit 1
    fi
  done
  # dpkg-buildpackage skips a quilt patch that is changed or does not apply, so the series starts again.
  cd ..
  mv "$directory" "$HOME"/b
  dpkg-source --no-check --no-copy --skip-patches --extract "$HOME"/files/*.dsc "$directory"
  cd "$directory"
  rm -rf debian "$HOME"/a/debian "$HOME"/a/.pc "$HOME"/b/.pc
  mv "$HOME"/b/debian .
  perl -MDpkg::Source::Quilt -e '$quilt = Dpkg::Source::Quilt->new("."); $quilt->push(verbose => 1) while $quilt->next'
  # The patch's change to a file outside debian/ may repeat that of its quilt patches.
  { (cd "$HOME" && diff -rqN --no-dereference a b) || true; } | sed 's|^[^/]* a/\(.*\) and b/.*|\1|' | while read -r name; do
    (cd "$HOME" && diff -uNa --no-dereference "a/$name" "b/$name" >direct.patch) || true
    if cmp -s "$HOME/a/$name" "$name" || ! patch -p1 --force --fuzz=0 --reverse --dry-run <"$HOME"/direct.patch >/dev/null; then
      patch -p1 --force --no-backup-if-mismatch <"$HOME"/direct.patch
    fi
  done
}

# Applies the file $1 without its changelog entry, which was written on top of $changelog_version.
apply_versionless_patch() {
  cp debian/changelog "$HOME"/changelog
  awk -v heading=" ($changelog_version) " 'heading == " () " || /^[a-z0-9]/ && index($0, heading) { is_kept = 1 } is_kept' \
    "$HOME"/changelog >debian/changelog
  apply_patch "$1"
  cp "$HOME"/changelog debian/changelog
}
