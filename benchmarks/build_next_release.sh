#!/usr/bin/env bash
# Usage: build_next_release.sh DIRECTORY [CARGO_BUILD_OPTION...]
# Builds a copy of HEAD in the new DIRECTORY, as a release that implements one more version of the rules.
set -euo pipefail
mkdir "$1"
git -C "$(dirname "$0")/.." archive HEAD | tar -xm -C "$1"
cd "$1"
perl -pi -e 's/(const LATEST_RULES_VERSION: u32 = )(\d+)/$1 . ($2 + 1)/e' crates/hearth-core/src/entry.rs
perl -pi -e 's/^(version = "\d+\.)(\d+)/$1 . ($2 + 1)/e' Cargo.toml
"${CARGO:-cargo}" build --package hearth "${@:2}"
