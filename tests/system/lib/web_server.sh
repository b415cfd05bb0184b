# shellcheck shell=bash
# A devnet with nginx in front of it.
# shellcheck source=/dev/null
. "$(dirname "${BASH_SOURCE[0]}")/host_environment.sh"
# Starts nginx on the port $1, with the server directives $2 and the http directives $3.
start_web_server() {
  cat >"$WORK/nginx-$1.conf" <<END
daemon off; master_process off; pid $WORK/nginx-$1.pid; error_log $WORK/error-$1.log; events {}
http { access_log $WORK/access-$1.log; client_max_body_size 0; proxy_temp_path $WORK/proxy-$1; client_body_temp_path $WORK/body-$1; ${3:-}
  server { listen 127.0.0.1:$1; $2 } }
END
  start_in_background nginx -e /dev/null -c "$WORK/nginx-$1.conf"
  wait_until 10 is_listening "$1" || fail_setup "nginx did not start"
}
# Prints the file $1 on one line of at most $2 (default 300) characters.
summarize_file() { sed "s|$WORK|WORK|g" "$1" | tr -s ' \n' ' ' | cut -c "1-${2:-300}"; }
# Packet filters and addresses may only be changed in a namespace that has no other interface than loopback.
require_private_network() { ! ip -o link show up | grep -qv ': lo:' || fail_setup "run this script through tests/system/run"; }
get_milliseconds() { echo $(($(date +%s%N) / 1000000)); }
