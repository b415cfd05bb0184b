#!/usr/bin/env bash
# CI: required
# Promise: the alert rules pass their tests, and real nodes export every metric that they name.
# Trigger: a devnet is scraped; then each role starts alone with a certificate, the replica with an empty disk.
# Expected: `promtool` accepts the rules, no metric is missing, and the lone replica waits for an operator.
. "$(dirname "$0")/../lib/scheduler.sh"
rules_directory=$(dirname "$0")/../../../packaging/prometheus
type -P promtool >/dev/null || fail_setup "promtool is not installed"
promtool test rules "$rules_directory/hearth.rules.test.yml" || report_bug "the rules fail their tests"

# Succeeds if the metrics at the URL $1 have a line that matches $2, and keeps them in the file $3.
has_metric() { curl -ksf -m 5 "$1/metrics" >"$WORK/$3.metrics" && grep -Eq "$2" "$WORK/$3.metrics"; }
get_listener_url() { grep -o 'http://127[0-9.:]*' "$WORK/watch.log"; }
start_network --operators 3
hearth watch --interval 200ms --listen 127.0.0.1:0 >/dev/null 2>"$WORK/watch.log" &
EXTRA_PIDS+=($!)
wait_until 60 get_listener_url >/dev/null || fail_setup "the watcher does not listen: $(cat "$WORK/watch.log")"
wait_until 60 has_metric "$(get_listener_url)" '^hearth_watch_release_disputes\{channel="stable"\} [1-9]' watch ||
  report_bug "the sample's dispute is not counted: $(cat "$WORK/watch.metrics")"
wait_until 60 has_metric "$(get_node_field log 0 url)" '^hearth_log_is_healthy 1' healthy || report_bug "the replica is not healthy"
grep -q '^hearth_log_waits_for_operator 0' "$WORK/healthy.metrics" || report_bug "a healthy replica waits for an operator"

openssl req -x509 -newkey ed25519 -nodes -subj /CN=localhost -days 3 -keyout "$WORK/tls.key" -out "$WORK/tls.crt" 2>/dev/null || fail_setup "openssl"
expiry=$(date -d "$(openssl x509 -in "$WORK/tls.crt" -noout -enddate | cut -d = -f 2)" +%s)
jq -r '.nodes[].pid' "$NET/devnet.json" | xargs kill -9
mkdir "$NET/nodes/cache-0"
printf 'data_directory = "data"\ntrust_file = "%s"\n' "$NET/trust.toml" >"$NET/nodes/cache-0/config.toml"
mv "$NET/nodes/log-0/data" "$WORK/lost-disk"
port=7400
for role in log scheduler mirror builder cache; do
  port=$((port + 1))
  config=$NET/nodes/$role-0/config.toml
  sed -i -e "1i listen = '127.0.0.1:$port'\ntls = { certificate_file = '$WORK/tls.crt', key_file = '$WORK/tls.key' }" -e '/^listen *=/d' "$config"
  start_node "$role" 0
  wait_until 60 has_metric "https://127.0.0.1:$port" "^hearth_${role}_certificate_expiry_timestamp_seconds $expiry$" "$role" ||
    report_bug "the $role does not export its certificate's expiry: $(tail -n 3 "$NET/nodes/$role-0/node.log")"
done
wait_until 60 has_metric https://127.0.0.1:7401 '^hearth_log_waits_for_operator 1' log || report_bug "the lone replica does not wait for an operator"

names=$(grep -o 'hearth_[a-z_.+]*' "$rules_directory/hearth.rules.yml" | sort -u)
for name in $names; do
  for role in log scheduler mirror builder cache; do
    grep -q "^${name/.+/$role}[ {]" "$WORK"/*.metrics || report_bug "nothing exports ${name/.+/$role}"
  done
done
report_pass "the $(wc -w <<<"$names") metrics of the rules are exported"
