#!/usr/bin/env bash
# A laptop in one network namespace runs `hearth share`; a client in another finds it by mDNS.
set -euo pipefail
# shellcheck source=tests/interop/lib/client.sh
source "$(dirname "$0")/lib/client.sh"
enter_namespaces
create_mirror_copy
create_client laptop --source mirror --no-mirrors
"$HEARTH" --home laptop install app
# From here on the mirror copy has only evidence, so every output must come from the laptop.
mv mirror/blobs blobs

mount -t tmpfs tmpfs /run
ip netns add laptop
ip link add client0 type veth peer name laptop0 netns laptop
ip address add 198.51.100.1/24 dev client0
ip -n laptop address add 198.51.100.2/24 dev laptop0
ip link set client0 up
ip -n laptop link set laptop0 up

# Sets share_pid.
start_sharing() {
  rm -f share.txt
  ip netns exec laptop "$HEARTH" --home laptop share "$@" >share.txt &
  share_pid=$!
  wait_until grep -q Sharing share.txt
}

stop_sharing() {
  kill "$share_pid"
  wait "$share_pid"
}

create_client client --source mirror --no-mirrors
start_sharing --no-mdns
expect_status 4 "$HEARTH" --home client install app --peers mdns
stop_sharing

start_sharing
# A responder probes its name for about a second before it answers.
wait_until "$HEARTH" --home client install small --peers mdns
expect_status 4 "$HEARTH" --home client install app
"$HEARTH" --home client --json install app --peers mdns >report.json
jq -e '.sources[] | select(.source | startswith("http://198.51.100.2:")) | .byte_count > 20000000' report.json
check_client client 4

# What the laptop installs later is shared too.
mv blobs mirror/blobs
"$HEARTH" --home laptop install other
mv mirror/blobs blobs
wait_until "$HEARTH" --home client install other --peers mdns
stop_sharing

# A tree that was modified on the laptop is not served.
path=$("$HEARTH" --home laptop --json list --all | jq -r '.[] | select(.name == "tree").path')
touch "$path/added"
rm -r laptop/cache
start_sharing
grep -q "Sharing 4 outputs" share.txt || report_failure "the modified tree is shared: $(cat share.txt)"
create_client second --source mirror --no-mirrors --peers mdns
wait_until "$HEARTH" --home second install small
expect_status 4 "$HEARTH" --home second install tree
check_client second 1
echo "found a peer by mDNS and installed from it"
