#!/bin/bash
# Promise: U1, "a wrong hash stops `publish` with file, line and hint, and publishes nothing".
# Trigger: the maintainer raises `version` and `url` from 1.0+git20260101 to 1.0+git20270101, and forgets `sha256`. Both URLs work. The
# publishing machine has an empty download cache, as a CI job has.
# Expected: `publish` fails, because the new URL serves other bytes.
# Got: it sees the wrong digest, exits 0 without a message, and users install the new version with the old content.
# CONTROL=1 uses versions without a `+`.
# shellcheck source=/dev/null disable=SC2154,SC2016,SC2034
. "$(dirname "$0")/../lib/debian_demo.sh"
start_devnet
separator=+
! is_control || separator=.
old_version=1.0${separator}git20260101 new_version=1.0${separator}git20270101
mkdir upstream collection
echo old >"upstream/tool-$old_version"
echo new >"upstream/tool-$new_version"
start_http_server upstream
write_recipe() {
  printf '[[package]]\nname = "tool"\nversion = "%s"\ncommand = { root = "root", script = "cp /src/file $out/file", sources.file = { url = "%s/tool-%s", sha256 = "%.64s" } }\n' \
    "$1" "$mirror_url" "$1" "$(sha256sum "upstream/tool-$old_version")" >collection/tool.toml
}
write_root_package cp
write_recipe "$old_version"
publish_collection
write_recipe "$new_version"
if ! hearth --home ci publish collection --channel staging --wait --timeout 100 >publish.log 2>&1; then
  grep -qi sha256 publish.log || report_setup_error "publish failed: $(cat publish.log)"
  report_pass "publish reported the digest"
fi
{ hearth -q --home user init --trust-file "$HEARTH_TRUST_FILE" --channel staging && hearth -q --home user install tool; } >/dev/null || report_setup_error "install failed"
report_failure "publish exited 0 with $(grep -ci warning publish.log) warnings, and tool $new_version has the content '$(find user -type f -name file -exec cat {} +)'"
