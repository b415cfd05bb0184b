#!/bin/bash
# Promises: U1 and U2 (an acknowledged release; `publish` reports "another release was published meanwhile").
# Trigger: while one maintainer's `publish` of the whole collection downloads a source, another publishes library 2.
# Expected: the first command exits 3, as it does if the other release arrives during its uploads; the channel keeps library 2.
# Got: both exit 0, and the channel is back at library 1 without a message.
# CONTROL=1 gives the first command a package name.
. "$(dirname "$0")/../lib/debian.sh"
start_devnet
write_synthetic_package library 1
publish_collection
cp -a collection first
cat >server.py <<'PYTHON'
import http.server, pathlib, time
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        pathlib.Path("requested").touch()
        while not pathlib.Path("released").exists():
            time.sleep(0.05)
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b"data")
server = http.server.HTTPServer(("127.0.0.1", 0), Handler)
pathlib.Path("port").write_text(str(server.server_port))
server.serve_forever()
PYTHON
python3 server.py 2>/dev/null &
child_pids+=($!)
wait_for_file() { for _ in $(seq 200); do [ -e "$1" ] && sleep 0.1 && return; sleep 0.1; done; report_setup_error "timeout while waiting for the file $1"; }
wait_for_file port
printf '[[package]]\nname = "data"\nimport = { url = "http://127.0.0.1:%s/data", sha256 = "%.64s" }\n' "$(cat port)" "$(printf data | sha256sum)" >first/data.toml
hearth -q --home first-home publish first ${CONTROL:+data} --channel staging >first.log 2>&1 &
first_pid=$!
wait_for_file requested
write_synthetic_package library 2
publish_collection
touch released
wait $first_pid
first_status=$?
hearth -q status --channel staging --wait --timeout 60 >/dev/null
version=$(hearth --json info library | jq -er .version) || report_setup_error "info failed"
[ "$version" = 2 ] || report_failure "the overlapping publish exited $first_status ('$(cat first.log)'), and the channel is back at library $version"
report_pass "the channel keeps library 2; the overlapping publish exited $first_status"
