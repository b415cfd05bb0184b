# shellcheck shell=sh
# Unpacks each line `ARCHIVE PATH` of /src/layout, runs the install scripts, and links the programs in /src/programs.
mkdir "${out:?}/lib" "$out/bin"
cd "$out/lib" || exit
while read -r archive path; do
  mkdir -p "$path"
  tar -xf "/src/$archive" -C "$path" --strip-components=1 --delay-directory-restore --warning=no-timestamp --warning=no-unknown-keyword
  chmod -R u+rwX "$path"
done </src/layout
# npm unpacks no symbolic link.
find . -type l -delete
npm_config_nodedir=/pkg/node-toolchain npm rebuild --offline --prefix .
while read -r program; do
  sed -E -i --follow-symlinks '1{/^#!/{s,\r$,,; s,^#! *[/a-z]*bin/(env +)?node( |$),#!/pkg/node-runtime/bin/node\2,}}' "node_modules/.bin/$program"
  ln -s "../lib/node_modules/.bin/$program" "$out/bin"
done </src/programs
