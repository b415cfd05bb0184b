#!/usr/bin/env bash
# Needs: host network
# Imports a crate from a local registry and a Cargo project, builds both on a network of three
# operators, and installs and runs them. Only the base toolchain comes from outside, through apt.
set -euo pipefail
# shellcheck source=tests/interop/lib/import.sh
source "$(dirname "$0")/lib/import.sh"
enter_work_directory

# Usage: publish_crate NAME VERSION SOURCE_FILE CODE [MANIFEST_LINES]
publish_crate() {
  local stem=$1-$2 index_file=registry/${1:0:2}/${1:2:2}/$1
  mkdir -p "crates/$stem/src" "${index_file%/*}" "registry/crates/$1/$2"
  printf '[package]\nname = "%s"\nversion = "%s"\nedition = "2021"\n%s\n' "$1" "$2" "${5:-}" >"crates/$stem/Cargo.toml"
  echo "$4" >"crates/$stem/src/$3"
  cargo generate-lockfile --quiet --manifest-path "crates/$stem/Cargo.toml"
  tar -czf "registry/crates/$1/$2/download" -C crates "$stem"
  printf '{"name":"%s","vers":"%s","deps":[],"features":{},"cksum":"%.64s"}\n' \
    "$1" "$2" "$(sha256sum <"registry/crates/$1/$2/download")" >>"$index_file"
}

start_registry
export CARGO_HOME=$PWD/cargo-home
mkdir "$CARGO_HOME"
printf '[source.crates-io]\nreplace-with = "local"\n[source.local]\nregistry = "sparse+%s/"\n' "$registry_url" >"$CARGO_HOME/config.toml"
echo "{\"dl\": \"$registry_url/crates\"}" >registry/config.json
dependencies=$'[dependencies]\nanswer = "1"\n[target.\'cfg(windows)\'.dependencies]\nwindows-only = "1"'
publish_crate answer 1.0.0 lib.rs 'pub const VALUE: u32 = 42;'
publish_crate windows-only 1.0.0 lib.rs 'compile_error!("another platform");'
for version in 1.0.0 2.0.0; do
  publish_crate tool "$version" main.rs "fn main() { println!(\"$version {}\", answer::VALUE) }" "$dependencies"
done

mkdir -p project/src
printf '[package]\nname = "project"\nversion = "0.1.0"\nedition = "2021"\n%s\n' "$dependencies" >project/Cargo.toml
echo 'fn main() { println!("project {}", answer::VALUE) }' >project/src/main.rs
echo secret >project/.env
cargo generate-lockfile --quiet --manifest-path project/Cargo.toml

"$HEARTH" import cargo tool tool@1.0.0 --output-directory collection
"$HEARTH" import cargo --lock project/Cargo.lock --output-directory collection
expect_status 1 "$HEARTH" import cargo answer --output-directory collection
grep -q 'no binary target' stderr.txt
assert_equal "hidden files and crates of other platforms" "" "$(find collection/cargo -name .env -o -name 'windows-only*.crate')"

publish_collection --strict
"$HEARTH" install tool project
assert_equal tool "2.0.0 42" "$("$HEARTH" run tool)"
assert_equal project "project 42" "$("$HEARTH" run project)"
"$HEARTH" install --profile old tool-1.0.0
assert_equal "tool 1.0.0" "1.0.0 42" "$("$HEARTH" run --profile old tool-1.0.0)"
echo "imported Rust programs build, install and run"
