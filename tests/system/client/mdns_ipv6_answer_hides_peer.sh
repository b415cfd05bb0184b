#!/bin/bash
# C14, docs/developers.md#sources. Trigger: the local network has IPv4 and link-local IPv6, and the peer has answered another IPv4
# query within the last second. Expected: `--peers mdns` finds the peer with its second query.
# Seen: the client finds no peer, and the install exits 4. CONTROL=1 turns IPv6 off on the client's interface.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/client_peers.sh"
prepare_peer
create_peer_namespace
if is_control; then echo 1 >/proc/sys/net/ipv6/conf/lan0/disable_ipv6 || fail_setup "disable_ipv6"; fi
start_sharing --listen 0.0.0.0:7490
install_without_mirrors --peers mdns || fail_setup "the peer is not found without the trigger: $(get_install_error)"
failure_count=0
for index in 1 2 3 4 5; do
  HEARTH_HOME=$WORK/client-$index init_client --channel stable --no-mirrors --source "$WORK/evidence-only" --peers mdns
  sleep 3
  # The query of a client that has only IPv4.
  python3 - <<'END' || fail_setup "mDNS query"
import socket, struct, time
sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
sender.bind(("192.168.77.1", 5353))
sender.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, socket.inet_aton("192.168.77.1"))
sender.sendto(struct.pack(">6H", 0, 0, 1, 0, 0, 0) + b"\7_hearth\4_tcp\5local\0" + struct.pack(">2H", 12, 1), ("224.0.0.251", 5353))
time.sleep(0.2)
END
  no_proxy=192.168.77.2 hearth -q --home "$WORK/client-$index" install hello >"$WORK/install.log" 2>&1 || failure_count=$((failure_count + 1))
done
((failure_count < 2)) || report_bug "$failure_count of 5 installs found no peer"
report_pass "$failure_count of 5 installs found no peer"
