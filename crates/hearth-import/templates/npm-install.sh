# shellcheck shell=sh
# Unpacks each line `ARCHIVE PATH` of /src/layout, runs the install scripts, and links each line `PROGRAM FILE` of /src/programs.
mkdir "${out:?}/lib" "$out/bin"
build_directory=$PWD
cd "$out/lib" || exit
while read -r archive path; do
  mkdir -p "$path"
  tar -xf "/src/$archive" -C "$path" --strip-components=1 --delay-directory-restore --warning=no-timestamp --warning=no-unknown-keyword
  chmod -R u+rwX "$path"
done </src/layout
# npm unpacks no symbolic link.
find . -type l -delete
# Each line of /src/optional has the path of a package whose script may fail, and those of the packages that require it.
# `npm rebuild` treats no package as optional, so a wrapper of its shell records these failures.
if [ -f /src/optional ]; then
  sed "s|BUILD|$build_directory|; s|ROOT|$(pwd -P)|" >"$build_directory/script-shell" <<'END'
#!/bin/sh
unset npm_config_script_shell
directory=$(pwd -P)
while read -r path; do [ "ROOT/$path" != "$directory" ] || exit 0; done <BUILD/omitted
sh "$@" && exit
status=$?
while read -r path dependents; do
  if [ "ROOT/$path" = "$directory" ]; then
    printf '%s\n' $path $dependents >>BUILD/omitted
    exit 0
  fi
done </src/optional
exit $status
END
  chmod +x "$build_directory/script-shell"
  export npm_config_script_shell="$build_directory/script-shell"
fi
: >"$build_directory/omitted"
npm_config_nodedir=/pkg/node-toolchain npm rebuild --offline --prefix .
while read -r path; do
  echo "omitting $path, because the script of an optional package failed" >&2
  [ ! -d "$path" ] || find "$path" -delete
done <"$build_directory/omitted"
[ ! -s "$build_directory/omitted" ] || find . -path '*/node_modules/.bin/*' -xtype l -delete
# npm links the first package's program of a name. /src/conflicts has those of indirect dependencies, as `PROGRAM FILE`.
[ ! -f /src/conflicts ] || while read -r program file; do
  link=node_modules/.bin/$program
  [ ! -f "$link" ] || [ ! -f "node_modules/$file" ] || find -L "$link" -samefile "node_modules/$file" -delete
done </src/conflicts
# Whether $link leads to another package than that of $file, through `directories.bin`, which a lock can lack.
is_unlisted_conflict() {
  # Such a link has the name of its target.
  [ "$(find "$link" -printf %l | sed 's,.*/,,')" = "$program" ] || return 1
  package=$(find "$link" -printf %l | sed -E 's,^\.\./((@[^/]+/)?[^/]+)/.*,\1,')
  [ "${file#"$package"/}" = "$file" ] && [ -f "node_modules/$package/package.json" ] &&
    ! sed -nz '/"directories"[^}]*"bin"/q1' "node_modules/$package/package.json"
}
while read -r program file; do
  link=node_modules/.bin/$program
  # A recipe of an earlier importer has no FILE, or no /src/conflicts.
  if [ -n "$file" ] && { [ ! -f "$link" ] || [ ! -f /src/conflicts ] || is_unlisted_conflict; }; then
    [ -f "node_modules/$file" ] || continue
    mkdir -p node_modules/.bin
    ln -sfn "../$file" "$link"
  fi
  chmod +x "$link"
  # The kernel passes at most one option, and passes it verbatim, so any other command line needs `env -S`.
  sed -E -i --follow-symlinks '1{/^#!/{s,\r$,,; s|env +-S *(node( +[-+,./:=@_[:alnum:]]+)?) *$|env \1|
    s,^#! *[/a-z]*bin/(env +)?node( |$),#!/pkg/node-runtime/bin/node\2,; s,(env +-S( .*)? )node( |$),\1/pkg/node-runtime/bin/node\3,}}' "$link"
  ln -s "../lib/$link" "$out/bin"
done </src/programs
