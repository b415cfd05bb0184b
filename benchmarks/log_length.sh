#!/usr/bin/env bash
# Usage: tests/runner/isolate benchmarks/log_length.sh DIRECTORY RECORD_COUNT
# Fills three replicas, and times a restart and the join of an empty replica, scheduler, dashboard and mirror.
# It needs `hearth` and `hearth-bench` in PATH, and about 1.9 kB in the new DIRECTORY for each record.
set -uo pipefail
mkdir "$1" && cd "$1" || exit 2
record_count=$2
addresses=127.0.0.1:7000,127.0.0.1:7001,127.0.0.1:7002
pids=()
trap 'kill -9 "${pids[@]}" 2>/dev/null' EXIT

fetch_path() { curl --silent --fail --max-time 2 --noproxy '*' "http://127.0.0.1:$1"; }
has_text() { fetch_path "$1" | grep "$2"; }

# Starts the command "$4"... as pids[$2], and prints the time until the command "$3" succeeds.
time_start() {
  local start_time=$EPOCHREALTIME condition
  read -ra condition <<<"$3"
  "${@:4}" >>"$2.log" 2>&1 &
  pids[$2]=$!
  until "${condition[@]}" >/dev/null; do
    kill -0 "${pids[$2]}" || exit 1
    sleep 0.05
  done
  printf '%s: %.1f s at load %s\n' "$1" "$(awk "BEGIN { print $EPOCHREALTIME - $start_time }")" "$(cut -d ' ' -f 1 /proc/loadavg)"
}

stop_process() {
  kill -9 "${pids[$1]}"
  wait "${pids[$1]}" 2>/dev/null
}

for index in 0 1 2; do
  hearth-bench log --replica-addresses "$addresses" --serve-replica "$index" --directory . 2>"$index.log" &
  pids[index]=$!
done
hearth-bench log --replica-addresses "$addresses" --records "$record_count" --batch-length 64 --no-audit --latency-seconds 0 --levels 1 2>&1 |
  grep --line-buffered 'records,'
index=$(fetch_path 7000/v1/status | jq '(.leader_id - .replica_id + 1) % 3')
node=$(echo "$PWD"/hearth-bench-log-*/"replica-$index")
size=$(fetch_path 7000/checkpoint | sed -n 2p)
du --summarize --block-size=1 "$node"/data/{raft,index/leaves,index} |
  awk -v count="$record_count" '{ sum += $1; sub(".*/data/", "", $2); printf "%s %.0f, ", $2, $1 / count } END { printf "%.0f bytes for each record\n", sum / count }'

for _ in 1 2 3; do
  stop_process "$index"
  find "$node/data" -type f -exec sync {} ';' -exec dd if={} iflag=nocache count=0 status=none ';'
  time_start 'restart' "$index" "fetch_path 700$index/health" hearth node log --config "$node/config.toml"
done
stop_process "$index"
rm -r "$node/data"
time_start 'empty replica' "$index" "fetch_path 700$index/health" hearth node log --config "$node/config.toml"

hearth key generate scheduler.key >/dev/null 2>&1
printf 'listen = "127.0.0.1:7003"\ndata_directory = "scheduler"\nkey_file = "scheduler.key"\ntrust_file = "%s"\n' "$node/trust.toml" >scheduler.toml
time_start 'empty scheduler' 3 "has_text 7003/v1/status $size" hearth node scheduler --config scheduler.toml
stop_process 3
rm -r scheduler
HEARTH_HOME=$PWD/home time_start 'empty dashboard' 3 "has_text 7003/operators $size" hearth dashboard --listen 127.0.0.1:7003 --trust-file "$node/trust.toml"
stop_process 3
rm -r home

# The records name blobs that do not exist, so the mirror never becomes healthy.
printf 'listen = "127.0.0.1:7003"\ndata_directory = "mirror"\ntrust_file = "%s"\n' "$node/trust.toml" >mirror.toml
time_start 'empty mirror' 3 "has_text 7003/metrics ^hearth_mirror_log_size.$size" hearth node mirror --config mirror.toml
du --summarize --block-size=1M mirror
grep RssAnon "/proc/${pids[3]}/status"
