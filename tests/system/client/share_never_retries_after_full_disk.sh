#!/bin/bash
# CI: required
# docs/commands.md#hearth-share. Trigger: the cache directory's disk is full when `hearth share` first packs an output, and is then
# freed. Expected: a later scan, every 5 s, shares the output. Seen: it is not shared until a restart. CONTROL=1 never fills the disk.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/client_peers.sh"
prepare_peer
create_peer_namespace
mount_tmpfs "$WORK/peer/cache" size=64m
is_control || cat /dev/zero >"$WORK/peer/cache/filler" 2>/dev/null
start_sharing --listen 0.0.0.0:7490
rm -f "$WORK/peer/cache/filler"
deadline=$((SECONDS + 70))
while ((SECONDS < deadline)); do
  install_without_mirrors --source http://192.168.77.2:7490 && report_pass "installed from the peer"
  sleep 5
done
report_bug "70 s after the disk was freed: $(get_install_error)"
