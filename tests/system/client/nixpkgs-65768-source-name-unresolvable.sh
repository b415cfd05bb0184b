#!/bin/bash
# Report: NixOS/nixpkgs#65768. Promise: M3 (a request ends after 6 s of silence; with every source bad, an install ends after 8 s).
# Trigger: a configured source has a host name, and the name servers do not answer, as on a laptop whose VPN is down.
#   The resolver has glibc's default timeouts, three name servers and one search domain.
# Expected: the install from the healthy mirrors ends within 15 s, and so does the refusal with --no-mirrors.
# Got: both commands have their result within seconds, but return only when getaddrinfo does, after about a minute.
# CONTROL=1 puts the name in /etc/hosts, with a listener that never answers.
. "$(dirname "$0")/../lib/host_environment.sh"
start_network --operators 3
write_synthetic_recipe small 1; publish_collection
start_in_background python3 -c '
import socket, time
name_server = socket.socket(type=socket.SOCK_DGRAM); name_server.bind(("0.0.0.0", 53))
source = socket.create_server(("127.0.0.1", 8080)); time.sleep(280)'
wait_until 10 is_listening 8080 || fail_setup "the listener did not start"
printf 'nameserver 127.0.0.%s\n' 1 2 3 >"$WORK/resolv.conf"; echo 'search office.test' >>"$WORK/resolv.conf"
echo "127.0.0.1 localhost ${CONTROL:+cache.office.test}" >"$WORK/hosts"
echo 'hosts: files dns' >"$WORK/nsswitch.conf"
# Runs `hearth install` with the home $1, in a mount namespace with the resolver's files. Writes its duration and exit status.
measure_install() {
  local home=$WORK/$1 started_at; shift
  HEARTH_HOME=$home init_client; started_at=$SECONDS
  HEARTH_HOME=$home unshare --mount sh -c 'for name in resolv.conf hosts nsswitch.conf; do mount --bind "$0/$name" /etc/$name || exit 99; done; exec "$@"' "$WORK" \
    timeout 150 hearth -q install small --source http://cache.office.test:8080 "$@" >"$home.log" 2>&1
  echo "$? $((SECONDS - started_at))" >"$home.result"
}
measure_install with-mirrors & first_pid=$!
measure_install without-mirrors --no-mirrors; wait $first_pid
read -r success_status success_seconds <"$WORK/with-mirrors.result"; read -r refusal_status refusal_seconds <"$WORK/without-mirrors.result"
cat "$WORK"/with*.log
[ "$success_status" != 99 ] || fail_setup "cannot mount the resolver's files"
summary="with healthy mirrors: exit $success_status after $success_seconds s; with --no-mirrors: exit $refusal_status after $refusal_seconds s"
[ "$success_status $refusal_status" = "0 4" ] && [ "$success_seconds" -le 15 ] && [ "$refusal_seconds" -le 15 ] || report_bug "$summary"
report_pass "$summary"
