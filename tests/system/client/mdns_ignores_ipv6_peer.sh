#!/bin/bash
# CI: required
# C14, docs/developers.md#sources. Trigger: `hearth share --listen` with an IPv6 address of the local network.
# Expected: `--peers mdns` finds the peer. Seen: it is never asked, and the install exits 4. CONTROL=1 listens on IPv4.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/client_peers.sh"
prepare_peer
create_peer_namespace
{ ip address add fd77::1/64 dev lan0 nodad && run_in_peer_namespace ip address add fd77::2/64 dev eth0 nodad; } || fail_setup "IPv6 addresses"
address='[fd77::2]:7490'; is_control && address=192.168.77.2:7490
start_sharing --listen "$address"
install_without_mirrors --source "http://$address" || fail_setup "the peer does not serve: $(get_install_error)"
install_without_mirrors --peers mdns || report_bug "$(get_install_error)"
report_pass "installed from the peer"
