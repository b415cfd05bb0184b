#!/bin/bash
# CI: required
# Promise: C11 (the cache directory is safe to delete).
# Trigger: the cache directory of a running `hearth share` is deleted.
# Expected: it serves the outputs again, and still excludes a second `share`.
# Seen: it exits.
# CONTROL=1 keeps the directory.
# shellcheck source=tests/system/lib/client_peers.sh
. "$(dirname "$0")/../lib/client_peers.sh"
prepare_peer
create_peer_namespace
start_sharing --listen 0.0.0.0:7490 --no-mdns
is_control || mv "$WORK/peer/cache" "$WORK/deleted" || fail_setup mv
rm -rf "$WORK/deleted"
deadline=$((SECONDS + 30))
until install_without_mirrors --source http://192.168.77.2:7490; do
  ((SECONDS < deadline)) || report_bug "$(get_install_error)"
  sleep 1
done
timeout 20 hearth --home "$WORK/peer" share --no-mdns --listen 127.0.0.1:0 2>&1 | grep -q 'in use by another process' ||
  report_bug "the new directory is not locked"
report_pass "installed from the peer"
