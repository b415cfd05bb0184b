#!/bin/bash
# Promises: B4, B6 (scheduling must not stall).
# Trigger: the builders share an address, as behind a TCP load balancer or NAT. A client without a key at that address keeps
#   two requests to /v1/poll open that declare 1 MiB and send no body, and renews them when the node closes them.
# Expected: builders with 256 slots build 1,500 instant packages within 60 s.
# Got: every poll over 16 KiB gets 429. A builder repeats its finished runs until it is answered, so it stays offline.
# CONTROL=1 sends the two requests from another address.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/scheduler.sh"
start_network --operators 3 --slots "${SLOT_COUNT:-256}"
source_address=127.0.0.1; is_control && source_address=127.0.0.2
url=$(get_node_field scheduler 0 url)
for _ in 1 2; do
  python3 - "${url##*:}" "$source_address" <<'PYTHON' &
import socket, sys, time
for _ in range(100):
    with socket.create_connection(("127.0.0.1", int(sys.argv[1])), source_address=(sys.argv[2], 0)) as connection:
        connection.sendall(b"POST /v1/poll HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1048576\r\n\r\n")
        connection.recv(1)
PYTHON
  EXTRA_PIDS+=($!)
done
for index in $(seq 1500); do write_package "$WORK/collection" "package-$index" 1 "$DETERMINISTIC_JOB"; done
SECONDS=0; hearth -q publish "$WORK/collection" --channel staging --wait --timeout 60 >/dev/null; exit_status=$? duration=$SECONDS
hearth status --channel staging | head -5; get_scheduler_status 0; echo
grep -h 'cannot poll' "$NET"/nodes/builder-*/node.log | tail -2
echo "publish --wait: exit status $exit_status after $duration s"
[ "$exit_status" = 0 ] || exit 1
