#!/bin/bash
# CI: required
# C14, docs/developers.md#sources. Trigger: the interface of a machine that runs `hearth share` has a second, lower IPv4 address
# in another subnet. Expected: `--peers mdns` fetches from the address in the client's subnet.
# Seen: the client dials only the unreachable one, and exits 4. CONTROL=1 adds no second address.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/client_peers.sh"
prepare_peer
create_peer_namespace
is_control || run_in_peer_namespace ip address add 10.9.9.9/24 dev eth0 || fail_setup "second address"
start_sharing --listen 0.0.0.0:7490
install_without_mirrors --source http://192.168.77.2:7490 || fail_setup "the peer does not serve: $(get_install_error)"
install_without_mirrors --peers mdns || report_bug "$(get_install_error)"
report_pass "installed from the peer"
