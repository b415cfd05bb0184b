#!/usr/bin/env bash
# CI: required
# Promise: `hearth watch` reports each root cause's failure and recovery once, also across its restart and a failing receiver.
# Trigger: a package with a dependent fails in two releases and is then fixed; the log loses its majority and regains it.
# Expected: a command and a webhook get exactly one failure and one recovery of each, and nothing about the dependent.
. "$(dirname "$0")/../lib/scheduler.sh"
start_network --operators 3
write_root_package "$COLLECTION"
write_package "$COLLECTION" application 1 'runtime_dependencies = ["library"]' "$DETERMINISTIC_JOB"
# Arguments: the library's version and its script.
publish_library() {
  write_package "$COLLECTION" library "$1" "command = { root = 'root', script = '$2' }"
  hearth -q publish "$COLLECTION" --channel staging --wait --timeout 120 >"$WORK/publish.log" 2>&1 || fail_setup "publish: $(cat "$WORK/publish.log")"
}
start_watcher() {
  hearth watch --channel staging --interval 100ms --listen 127.0.0.1:7800 "$@" 2>>"$WORK/watch.log" &
  watcher_pid=$!; EXTRA_PIDS+=($!)
}
stop_watcher() { kill "$watcher_pid"; wait "$watcher_pid" || report_bug "the watcher failed: $(cat "$WORK/watch.log")"; }
has_metric() { curl -sf -m 5 http://127.0.0.1:7800/metrics | grep -q "^hearth_watch_$1"; }
# A busy machine can make a node unhealthy for a moment.
list_events() { jq -r '.events[] | select(.cause.kind != "node") | [.event, .cause.name // .cause.kind] | join(":")' "$WORK/received" | xargs; }
has_events() { [ "$(list_events)" = "$1" ]; }
expect_events() { wait_until 90 has_events "$1" || report_bug "expected $1, got $(list_events): $(tail -n 3 "$WORK/watch.log")"; }
touch "$WORK/received"

error=$(hearth watch --webhook 127.0.0.1/secret-path 2>&1)
[[ $error == *--webhook* && $error != *secret-path* ]] || report_bug "an invalid webhook gives: $error"

publish_library 1 'exit 1'
start_watcher --command 'exit 1'
wait_until 60 has_metric 'undelivered_notifications [1-9]' || report_bug "the refused notification is not kept"
stop_watcher
start_watcher --command "cat >>$WORK/received"
expect_events failure:library
stop_watcher

python3 - "$WORK/received" 2>/dev/null <<'END' &
import http.server, sys
class Handler(http.server.BaseHTTPRequestHandler):
    status = 500
    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        with open(sys.argv[1], "ab") as file:
            file.write(body + b"\n" if self.status == 204 else b"")
        self.send_response(self.status)
        self.end_headers()
        Handler.status = 204
http.server.HTTPServer(("127.0.0.1", 7900), Handler).serve_forever()
END
EXTRA_PIDS+=($!)
start_watcher --webhook http://127.0.0.1:7900/hook
publish_library 2 'exit 2'
wait_until 60 has_metric 'release_sequence{channel="staging"} 2' || report_bug "release 2 is not seen"
publish_library 3 'echo >$out/file'
expect_events "failure:library recovery:library"
wait_until 60 has_metric 'time_to_installable_seconds{channel="staging"}' || report_bug "no release was timed"

replica_pids=$(for index in 0 1 2; do get_node_field log $index pid; done)
xargs kill -STOP <<<"$replica_pids"
expect_events "failure:library recovery:library failure:log"
xargs kill -CONT <<<"$replica_pids"
expect_events "failure:library recovery:library failure:log recovery:log"

stop_node mirror 0
has_mirror_failure() { grep -qF "failure: node $(get_node_field mirror 0 url): mirror" "$WORK/received"; }
wait_until 60 has_mirror_failure || report_bug "the stopped mirror is not reported"
jq -se 'map(.id) == [range(1; length + 1)]' "$WORK/received" >/dev/null || report_bug "ids are repeated or missing: $(cat "$WORK/received")"
report_pass "$(list_events)"
