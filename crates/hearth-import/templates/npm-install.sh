# shellcheck shell=sh
# Unpacks each line `ARCHIVE PATH` of /src/layout, runs the install scripts, and links each line `PROGRAM FILE` of /src/programs.
mkdir "${out:?}/lib" "$out/bin"
cd "$out/lib" || exit
while read -r archive path; do
  mkdir -p "$path"
  tar -xf "/src/$archive" -C "$path" --strip-components=1 --delay-directory-restore --warning=no-timestamp --warning=no-unknown-keyword
  chmod -R u+rwX "$path"
done </src/layout
# npm unpacks no symbolic link.
find . -type l -delete
rebuild() { npm_config_nodedir=/pkg/node-toolchain npm rebuild --offline --prefix . "$@"; }
# npm omits an optional package whose script fails.
if ! rebuild; then
  [ -f /src/optional ] || exit 1
  while read -r path; do
    [ ! -d "$path" ] || rebuild "./$path" </dev/null || find "$path" -delete
  done </src/optional
  find . -xtype l -delete
  rebuild
fi
while read -r program file; do
  link=node_modules/.bin/$program
  # npm links the first package's program of that name. A recipe of an earlier importer has no FILE.
  if [ -n "$file" ]; then
    [ -f "node_modules/$file" ] || continue
    mkdir -p node_modules/.bin
    ln -sfn "../$file" "$link"
    chmod +x "$link"
  fi
  # The kernel passes at most one option, so more need `env -S`.
  sed -E -i --follow-symlinks '1{/^#!/{s,\r$,,; s,env +-S *(node( +[^ ]+)?) *$,env \1,
    s,^#! *[/a-z]*bin/(env +)?node( |$),#!/pkg/node-runtime/bin/node\2,; s,(env +-S( .*)? )node( |$),\1/pkg/node-runtime/bin/node\3,}}' "$link"
  ln -s "../lib/$link" "$out/bin"
done </src/programs
