#!/bin/bash
# Report: astral-sh/uv#7809. Promise: U1 (`publish` returns once a majority holds the release), C1 (after exit 4 a retry may succeed).
# Trigger: the publisher's uplink carries 512 kbit/s. The release has 2 MB of recipes, which need 35 s at that rate.
# Expected: the release is published.
# Got: the append is hedged to all five replicas, whose copies share the uplink. All time out, and `publish` exits 4.
# CONTROL=1 uses 4 Mbit/s.
. "$(dirname "$0")/../lib/host_environment.sh"
rate_kbit=${RATE_KBIT:-512}; is_control && rate_kbit=4000
PUBLISHER_GROUP_ID=4242
ip link set lo mtu 1500 gso_max_size 1500 && tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:2 htb rate "${rate_kbit}kbit" &&
  tc qdisc add dev lo parent 1:2 pfifo limit 30 &&
  nft "add table ip uplink; add chain ip uplink output { type filter hook output priority 0; }; add rule ip uplink output meta skgid $PUBLISHER_GROUP_ID meta priority set 1:2" ||
  fail_setup "cannot limit the uplink"
start_network --operators 3
write_root_package; publish_collection
for index in $(seq 100); do write_command_recipe "package$index" 1 "# $(head -c 15000 /dev/urandom | base64 -w0)"; done
started_at=$SECONDS
HEARTH_HOME=$WORK/publisher HEARTH_TRUST_FILE=$NET/trust.toml HEARTH_PUBLISHER_KEY_FILE=$NET/keys/publisher.key \
  setpriv --regid $PUBLISHER_GROUP_ID --clear-groups timeout 250 hearth -q publish "$COLLECTION" --channel stable; exit_status=$?
summary="at $rate_kbit kbit/s, publish exited $exit_status after $((SECONDS - started_at)) s and sent $(tc -s class show dev lo | awk '/Sent/ { print $2; exit }') bytes for 2 MB of recipes"
[ $exit_status = 0 ] || report_bug "$summary"
report_pass "$summary"
