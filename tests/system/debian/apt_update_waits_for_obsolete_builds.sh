#!/bin/bash
# Promises: D3 and D4 (a hang of `apt update`; "A bad one hides no other").
# Trigger: the mirrors have evicted three superseded builds of a source (max_bound_bytes), each of which takes 15 s, and the
# builders no longer have them. The latest build is installable. A new machine runs `apt-get update`.
# Expected: it finishes promptly (under 20 s; it takes under 1 s without eviction), since it offers only the latest build.
# Got: it requests the stanzas of each obsolete build in turn, and waits until the network has rebuilt each.
# CONTROL=1 leaves out the eviction.
. "$(dirname "$0")/../lib/debian.sh"
start_devnet
create_archive
create_source demo 1.0-1 'tool\nArchitecture: any'
upload_source main demo
sign_suite main
unpack_source archive/pool/main/demo_1.0-1.dsc
echo 'sleep 15' >b/build.sh
for sequence in 1 2 3 4; do
  [ $sequence != 4 ] || rm b/build.sh
  echo release-$sequence >b/files/tool/content
  write_patch demo
  import_sources demo
  publish_collection
done
node_pids=$(jq '.nodes[] | select(.role == "mirror" or .role == "builder") | .pid' devnet/devnet.json)
kill $node_pids
for pid in $node_pids; do timeout 20 tail --pid="$pid" -s 0.1 -f /dev/null; done
for directory in "$PWD"/devnet/nodes/{mirror,builder}-*; do
  role=$(basename "${directory%-*}")
  if [ "$role" = builder ]; then rm -rf "$directory/data"; elif ! is_control; then printf 'max_bound_bytes = 1\nmemory_cache_bytes = "1 B"\n' >>"$directory/config.toml"; fi
  hearth node "$role" --config "$directory/config.toml" >>"$directory/node.log" 2>&1 &
  child_pids+=($!)
done
sleep 25
# Eviction leaves one copy of each superseded output, which is deleted here.
# The other mirrors have read it, so a memory cache would still serve it.
is_control || find devnet/nodes/mirror-*/data/blobs -type f -printf '%f %p\n' | sort | uniq -u -w 64 | cut -d' ' -f2 | xargs rm
hearth -q status --channel staging --wait --timeout 60 >/dev/null || report_setup_error "the latest release is not installable"
create_apt_root
started_at=$SECONDS
timeout 120 apt-get update >update.log 2>&1
update_status=$? duration=$((SECONDS - started_at))
[ $update_status = 0 ] && [ $duration -lt 20 ] && [ -n "$(get_offered_version tool)" ] ||
  report_failure "apt-get update exited $update_status after $duration s, although the latest build is installable"
report_pass "apt-get update took $duration s"
