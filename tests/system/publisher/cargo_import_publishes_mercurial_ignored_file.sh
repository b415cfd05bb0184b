#!/bin/bash
# CI: required
# Promise: I2, U14: `import cargo --lock` copies the project without ignored files, and checks it for secrets (docs/importing.md).
#   Those include the files that `hg status --ignored` lists (docs/sources.md, Secrets).
# Trigger: the project is a Mercurial checkout, as `cargo new --vcs hg` creates, and its .hgignore names credentials.toml.
# Expected: the ignored credentials.toml is not published.
# CONTROL=1 uses Git and a .gitignore.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/client.sh"
cd "$WORK" || exit 2

run_git() { git -c user.name=test -c user.email=test@example.org "$@" >git.log 2>&1 || fail_setup "git $*: $(cat git.log)"; }
# Writes the Cargo project `tool` to the directory $1, and commits it to a new repository there.
create_project() {
  mkdir -p "$1/src"
  printf '[package]\nname = "tool"\nversion = "1.0.0"\nedition = "2021"\n' >"$1/Cargo.toml"
  echo 'fn main() {}' >"$1/src/main.rs"
  cargo generate-lockfile --quiet --manifest-path "$1/Cargo.toml" || fail_setup "cargo generate-lockfile"
  run_git init "$1"; run_git -C "$1" add --force .; run_git -C "$1" commit --message initial
}
# The importer keeps existing toolchains. Nothing is compiled here, so each is one file.
mkdir "$COLLECTION/toolchain"
for name in base-toolchain libc-runtime rust-toolchain; do
  write_source_file "$name/file" "$name"
  printf '[[package]]\nname = "%s"\nimport.path = "../sources/%s"\n' $name $name >"$COLLECTION/toolchain/$name.toml"
done

secret_path=credentials.toml token=$(openssl rand -base64 24)
create_project project
echo "token = '$token'" >"project/$secret_path"
if is_control; then
  echo "$secret_path" >project/.gitignore
else
  rm -rf project/.git
  echo "^$secret_path\$" >project/.hgignore
  { hg init project && hg -R project commit -q --addremove --user test --message initial; } || fail_setup "hg commit"
  [ "$(hg -R project --config ui.relative-paths=no status --ignored --no-status)" = "$secret_path" ] || fail_setup "Mercurial does not ignore $secret_path"
fi
start_network --operators 3
if ! hearth -q import cargo --lock project/Cargo.lock --output-directory "$COLLECTION" >command.log 2>&1 ||
  ! run_publisher publish "$COLLECTION" --channel staging >command.log 2>&1; then
  grep -qF -- "$secret_path" command.log || fail_setup "$(tail -n 3 command.log | tr '\n' ' ')"
  report_pass "the import or the publication is refused, and names $secret_path"
fi
for index in 0 1 2 3 4; do
  while read -r path; do
    curl -fs "$(get_node_field log $index url)/blobs/$path" | zstd -dcq | grep -qaF -- "$token" &&
      report_bug "import and publish exit 0, and a replica serves the token of the ignored $secret_path without authentication"
  done < <(find "$NET/nodes/log-$index/data/blobs" -type f -printf '%P\n')
done
! grep -rqF -- "$token" "$COLLECTION" || fail_setup "the collection has $secret_path, and no replica serves it"
report_pass "the ignored $secret_path is not published"
