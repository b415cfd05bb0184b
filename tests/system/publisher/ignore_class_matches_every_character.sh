#!/bin/bash
# CI: required
# Promise: `import cargo --lock` omits only hidden files, `target` and the untracked files that Git ignores (docs/importing.md).
#   A `path` source is refused only for a file that Git ignores (docs/sources.md, Secrets).
# Trigger: .gitignore has `*.[[:digit:]]` for manual pages, and `Icon[\r]` for the icon files of macOS. The project is an export without `.git`.
# Expected: `helper.c` and `Icons/logo.svg`, which Git does not ignore, are imported, and pass as a `path` source.
# CONTROL=1 writes `*.[0-9]` alone.
. "$(dirname "$0")/../lib/client.sh"
cd "$WORK" || exit 2
# The importer keeps existing toolchains. Nothing is compiled here, so each is one file.
mkdir "$COLLECTION/toolchain"
for name in base-toolchain libc-runtime rust-toolchain; do
  write_source_file "$name/file" "$name"
  printf '[[package]]\nname = "%s"\nimport.path = "../sources/%s"\n' $name $name >"$COLLECTION/toolchain/$name.toml"
done
mkdir -p project/{src,Icons}
printf '[package]\nname = "tool"\nversion = "1.0.0"\nedition = "2021"\n' >project/Cargo.toml
echo 'fn main() {}' >project/src/main.rs
file_names=(src/helper.c Icons/logo.svg)
for name in "${file_names[@]}"; do echo "$name" >"project/$name"; done
if is_control; then echo '*.[0-9]'; else printf '*.[[:digit:]]\nIcon[\r]\n'; fi >project/.gitignore
cargo generate-lockfile --quiet --manifest-path project/Cargo.toml || fail_setup "cargo generate-lockfile"
cp -r project checkout
git init -q checkout || fail_setup "git init"
! git -C checkout check-ignore "${file_names[@]}" || fail_setup "Git ignores a file"

run_setup_command import cargo --lock project/Cargo.lock --output-directory "$COLLECTION"
missing_names=()
for name in "${file_names[@]}"; do
  [ -n "$(find "$COLLECTION/cargo" -path "*/$name")" ] || missing_names+=("$name")
done
cp -r project "$COLLECTION/sources/tree"; write_import_recipe tree 1
hearth -q build "$COLLECTION" tree >build.log 2>&1; build_status=$?
refused_count=$(grep -c 'is ignored by' build.log)
[ "$build_status" = 0 ] || [ "$refused_count" != 0 ] || fail_setup "$(cat build.log)"
[ "${#missing_names[@]} $build_status" = "0 0" ] ||
  report_bug "the import exits 0 without [${missing_names[*]}], and the path source exits $build_status: $(grep 'is ignored by' build.log | tr -d '\n')"
report_pass "both sources have every file that Git does not ignore"
