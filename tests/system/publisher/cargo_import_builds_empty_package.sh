#!/bin/bash
# CI: skipped, it needs a package registry
# Needs: host network
# Needs: disk
# Report: rust-lang/cargo#11617, GraphiteEditor/Graphite#4512.
# Promise: `import cargo` writes recipes that build programs, and refuses a crate that has none (docs/importing.md).
# Trigger: the only binary target has `required-features` that are not among the default features.
# Expected: the package has the program, or the import or the build fails and names the feature.
# Got: `cargo install` only warns, so the import and the build exit 0, and the package is an empty directory.
# CONTROL=1 makes the feature a default one.
. "$(dirname "$0")/../lib/client.sh"
cd "$WORK" || exit 2

mkdir -p project/src
default_features=$(! is_control || echo '"terminal"')
cat >project/Cargo.toml <<TOML
[package]
name = "tool"
version = "1.0.0"
edition = "2021"
[features]
default = [$default_features]
terminal = []
[[bin]]
name = "tool"
path = "src/main.rs"
required-features = ["terminal"]
TOML
echo 'fn main() {}' >project/src/main.rs
cargo generate-lockfile --quiet --manifest-path project/Cargo.toml || fail_setup "cargo generate-lockfile"
run_setup_command import toolchain rust --output-directory "$COLLECTION"
if ! hearth -q import cargo --lock project/Cargo.lock --output-directory "$COLLECTION" >command.log 2>&1 ||
  ! hearth --json build "$COLLECTION" tool >build.json 2>command.log; then
  ! is_control && grep -q 'terminal\|feature\|no binary' command.log || fail_setup "$(tail -n 3 command.log | tr '\n' ' ')"
  report_pass "the import or the build fails, and names the cause"
fi
output_directory=$(jq -r '.[0].path' build.json)
[ -x "$output_directory/bin/tool" ] || report_bug "import and build exit 0, and the package has $(find "$output_directory" -type f | wc -l) files"
report_pass "the package has bin/tool"
