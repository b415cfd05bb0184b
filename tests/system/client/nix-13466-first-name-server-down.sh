#!/bin/bash
# Report: NixOS/nix#13466. Promises: M3 (a request ends after 6 s of silence), C2 (exit 4 means that no source is valid).
# Trigger: the first of two name servers is down. With glibc's defaults each lookup then succeeds after 5 s.
# Expected: an install from a healthy mirror with a host name succeeds, as `curl` does.
# Got: the connect timeout of 5 s includes the lookup, so every connection fails and each attempt exits 4.
# CONTROL=1 lists the working name server first.
. "$(dirname "$0")/../lib/host_environment.sh"
start_network --operators 3
write_synthetic_recipe small 1; publish_collection
# 127.0.0.2 never answers. 127.0.0.3 answers every A query with 127.0.0.1, and every other query with no record.
start_in_background python3 -c '
import socket
silent, working = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
silent.bind(("127.0.0.2", 53)); working.bind(("127.0.0.3", 53))
for _ in range(100000):
    query, address = working.recvfrom(512)
    question = query[12:query.index(0, 12) + 5]
    answers = [b"\xc0\x0c\0\1\0\1\0\0\0\x3c\0\4\x7f\0\0\1"] * (question[-4:-2] == b"\0\1")
    working.sendto(query[:2] + b"\x81\x80\0\1\0" + bytes([len(answers)]) + bytes(4) + question + b"".join(answers), address)'
order=(2 3); is_control && order=(3 2)
printf 'nameserver 127.0.0.%s\n' "${order[@]}" >"$WORK/resolv.conf"; echo 'hosts: files dns' >"$WORK/nsswitch.conf"
run_with_resolver() { unshare --mount sh -c 'for name in resolv.conf nsswitch.conf; do mount --bind "$0/$name" /etc/$name || exit 99; done; exec "$@"' "$WORK" "$@"; }
url=$(get_node_field mirror 0 url); url=${url/127.0.0.1/mirror.site.test}; sleep 2
run_with_resolver curl -sf -m 30 -o /dev/null "$url/health" || fail_setup "curl does not reach the mirror"
for attempt in 1 2 3; do
  run_with_resolver timeout 60 hearth -q install small --no-mirrors --source "$url" >"$WORK/install.log" 2>&1 && report_pass "attempt $attempt succeeded"
done
report_bug "curl reaches the mirror, and three installs failed: $(head -2 "$WORK/install.log" | xargs)"
