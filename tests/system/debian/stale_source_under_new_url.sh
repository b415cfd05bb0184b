#!/bin/bash
# Promise: U1, "a wrong hash stops `publish` with file, line and hint, and publishes nothing".
# Trigger: the maintainer raises `version` and `url` from 1.0 to 1.1 and forgets `sha256`. Both URLs work.
# Expected: `publish` fails, because the new URL has never had that digest.
# Got: `review` and `publish` exit 0 without a message, and users install "1.1" with the content of 1.0.
# CONTROL=1 updates `sha256` too.
. "$(dirname "$0")/../lib/debian.sh"
start_devnet
mkdir upstream collection
echo 'content of 1.0' >upstream/tool-1.0
echo 'content of 1.1' >upstream/tool-1.1
start_http_server upstream
# Usage: write_recipe VERSION DIGEST_VERSION
write_recipe() {
  printf '[[package]]\nname = "tool"\nversion = "%s"\ncommand = { root = "root", script = "cp /src/file $out/file", sources.file = { url = "%s/tool-%s", sha256 = "%.64s" } }\n' \
    "$1" "$mirror_url" "$1" "$(sha256sum "upstream/tool-$2")" >collection/tool.toml
}
write_root_package cp
write_recipe 1.0 1.0
publish_collection
if is_control; then write_recipe 1.1 1.1; else write_recipe 1.1 1.0; fi
hearth publish collection --channel staging --wait --timeout 100 >publish.log 2>&1
publish_status=$?
[ $publish_status = 0 ] || ! grep -qi sha256 publish.log || report_pass "publish exited $publish_status and reported the digest"
[ $publish_status = 0 ] || report_setup_error "publish failed: $(cat publish.log)"
hearth -q --home user init --trust-file "$HEARTH_TRUST_FILE" --channel staging >/dev/null && hearth -q --home user install tool >/dev/null || report_setup_error "install failed"
content=$(find user -type f -name file -exec cat {} +)
[ "$content" = 'content of 1.1' ] || report_failure "publish exited 0 without a warning, and the installed tool 1.1 has the '$content'; requests for the new URL: $(grep -c tool-1.1 http.log)"
report_pass "tool 1.1 has its own content"
