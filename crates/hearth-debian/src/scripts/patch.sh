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

# Removes and prints the lines of the list of quilt patches $2 that follow the last hunk of the patch $1.
split_series() {
  series_path=$2 perl -0777 -ne 's/\r$//mg; $path = $ENV{series_path};
    ($hunks) = m{^\+\+\+ [^/\n]*/\Q$path\E(?:\t.*)?\n((?:(?!--- .*\n\+\+\+ )(?:[-+ \\@].*)?\n)*)}m;
    ($start, $count, $hunk) = $hunks =~ /.*^\@\@ -(\d+)(?:,(\d+))? [^\n]*\n(.*)/ms or exit;
    $old = join "", (map { s/^[- ]//r } grep { !/^[+\\]/ } split /^/, $hunk)[0 .. ($count // 1) - 1];
    ($old || !$start) && open(SERIES, $path) && ($series = <SERIES>) =~ /^\Q$old\E(.+)/ms or exit;
    print $1; ($-[1] ? truncate $path, $-[1] : unlink $path) or die "$path: $!"' <"$1"
}

# Appends the lines of the file $3 to the list of quilt patches $2, or fails if the patch $1 has added one of them.
append_series() {
  if [ ! -s "$3" ]; then return; fi
  if grep '^[^#[:space:]]' "$3" | grep -sxFf - "$2"; then
    report_error "$2 already has a line that $1 adds"
  fi
  grep -ahs '' "$2" "$3" >"$HOME"/series || true
  mkdir -p "${2%/*}"
  mv "$HOME"/series "$2"
}

# A hunk for the end of the series applies only at its end, so the lines that a Debian update has appended are added back afterwards.
apply_with_series_update() {
  split_series "$1" debian/patches/series >"$HOME"/series.end
  split_series "$1" .pc/applied-patches >"$HOME"/applied-patches.end
  apply_once "$1"
  append_series "$1" debian/patches/series "$HOME"/series.end
  append_series "$1" .pc/applied-patches "$HOME"/applied-patches.end
}

# Applies the file $1 to the extracted source in the working directory, once and completely, or fails.
apply_patch() {
  rm -rf "$HOME"/a "$HOME"/b "$HOME"/traced
  cp -a . "$HOME"/a
  if grep -qsF '3.0 (quilt)' debian/source/format && grep -aq '^+++ [^/]*/debian/patches/' "$1"; then
    # The patched series gives a new .pc below.
    remove_hunks '\.pc/[^\t\n]*' <"$1" >"$HOME"/source.patch
    set -- "$HOME"/source.patch
  fi
  apply_with_series_update "$1"
  list_changed_patches >"$HOME"/unverified
  if ! grep -qsF '3.0 (quilt)' debian/source/format || [ -z "$(diff -rqN "$HOME"/a/debian/patches debian/patches 2>/dev/null)" ]; then
    if [ -s "$HOME"/unverified ]; then mkdir "$HOME"/traced && cp -a . "$HOME/traced/$directory"; fi
    return
  fi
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

# Copies a patch without the hunks for the paths that match the regular expression $1.
remove_hunks() {
  path=$1 perl -0777 -pe 's{^(diff .*\n(new file .*\n)?(index .*\n)?)?--- .*\n\+\+\+ [^/\n]*/$ENV{path}(\t.*)?\r?\n(((?!--- .*\n\+\+\+ )([-+ \t\\@].*|\r?)\n){1,999})*}{}mg;
    $_ = "" unless /^(@@|diff --git) /m'
}

# Applies the file $1 without its hunks for debian/changelog. A version of its own could hide the archive's next update.
apply_versionless_patch() {
  # `patch` would ignore a last header without a newline, such as git's `new mode`, and succeed.
  perl -pe 's/^[a-z].*\K\z/\n/' <"$1" | remove_hunks debian/changelog >"$HOME"/versionless.patch
  apply_patch "$HOME"/versionless.patch
  [ "$(sed 1q debian/changelog)" = "$(sed 1q "$HOME"/a/debian/changelog)" ] ||
    report_error "the patch changes the version in debian/changelog indirectly; remove that change"
}

# Prints the fields of the control file $2 that decide whether the binary $1 is built.
print_build_conditions() {
  awk -v name="$1" '/^Package:/ { is_selected = $2 == name } is_selected && /^(Package|Architecture|Build-Profiles):/' "$2"
}

# Prints the binaries for amd64 whose build type no binary of the archive has.
list_unbuilt_binaries() {
  awk -v types="${build_types-}" '/^Package:/ { name = $2 } /^Architecture:.* (all|any|linux-any|(any-)?amd64)( |$)/ && types !~ ($2 == "all" ? "all" : "any") { print name }' debian/control
}

# Prints each directory that has a file of the patch $1, whose paths lose $2 components.
list_target_directories() {
  sed -n "s|^+++ \([^/]*/\)\{$2\}\([^\t\r]*\).*|\2|p" "$1" | while IFS= read -r path; do
    find . -path "./*/$path" | while IFS= read -r file; do printf '%s\n' "${file%/"$path"}"; done
  done | sort -u
}

# Succeeds if the directory $3 has the result of the patch $1, whose paths lose $2 components.
has_patch_result() {
  patch -d "$3" -p"$2" -Rf -F0 --dry-run <"$1" >/dev/null 2>&1
}

# Succeeds if the patch $1 is applied to the source, or to a directory in it that lacked its result before the build.
is_patch_applied() {
  for strip_count in 1 0; do
    if has_patch_result "$1" "$strip_count" .; then return; fi
    list_target_directories "$1" "$strip_count" >"$HOME"/trees
    while IFS= read -r tree; do
      if has_patch_result "$1" "$strip_count" "$tree" && ! has_patch_result "$1" "$strip_count" "$HOME/a/$tree"; then return; fi
    done <"$HOME"/trees
  done
  return 1
}

# Succeeds if the build gives some directory the result of debian/patches/$1. It repeats the build in a copy of the source, with a
# `patch` that records each result, because the path of that program must not reach the binaries.
is_patch_traced() {
  if [ ! -d "$HOME"/traced/bin ]; then
    mkdir "$HOME"/traced/bin
    echo '#!/bin/sh' >"$HOME"/traced/bin/patch
    cat >>"$HOME"/traced/bin/patch <<'END'
tree=. previous=
for argument; do
  case $previous:$argument in
    -d:* | --directory:*) tree=$argument ;;
    *:--directory=*) tree=${argument#*=} ;;
    *:-d?*) tree=${argument#-d} ;;
  esac
  previous=$argument
done
list_results() {
  while read -r name; do
    for count in 1 0; do
      if "$real_patch" -d "$tree" -p$count -Rf -F0 --dry-run <"$patch_directory/$name" >/dev/null 2>&1; then echo "$name"; fi
    done
  done <"${0%/*}"/../../unverified
}
before=$(list_results)
"$real_patch" "$@" || exit
list_results | grep -vxF -e "$before" >>"${0%/*}"/results || true
END
    chmod +x "$HOME"/traced/bin/patch
    (
      real_patch=$(command -v patch)
      export real_patch patch_directory="$PWD"/debian/patches PATH="$HOME/traced/bin:$PATH"
      cd "$HOME/traced/$directory" && dpkg-buildpackage --build="$build_type" --no-sign </dev/null
    ) || true
  fi
  grep -qsxF "$1" "$HOME"/traced/bin/results
}

# Fails if a binary among the lines `NAME VERSION` on stdin has another version, apart from the number of a binary-only rebuild.
check_binary_versions() {
  while read -r name expected_version; do
    for file in ../"$name"_*.deb; do
      [ -f "$file" ] || continue
      built_version=$(dpkg-deb --field "$file" Version)
      dpkg --compare-versions "$(echo "$built_version" | sed 's/+b[0-9][0-9]*$//')" eq "$expected_version" ||
        report_error "the patch gives $name the version $built_version instead of $expected_version, which could hide the archive's next update; remove that change"
    done
  done
}

# Fails if the build has not applied a patch in debian/patches, has changed a version, or has produced a binary that is no output
# because the patch adds it.
check_patched_build() {
  if [ -f /src/versions ]; then check_binary_versions </src/versions; fi
  while read -r name; do
    grep -qsxF "$name" .pc/applied-patches || is_patch_applied "debian/patches/$name" || is_patch_traced "$name" ||
      report_error "the build did not apply debian/patches/$name; list it in the series, or change the source's files directly"
  done <"$HOME"/unverified
  for file in ../*.deb $(list_unbuilt_binaries); do
    name=${file#../} && name=${name%%_*}
    case " $binaries " in *" ${name%-dbgsym} "* | *" $name "*) continue ;; esac
    [ "$(print_build_conditions "$name" debian/control)" = "$(print_build_conditions "$name" "$HOME"/a/debian/control)" ] ||
      report_error "the patch adds the binary $name, but only the archive's binaries are outputs"
  done
}
