#!/bin/bash
# CI: required
# Promise: credentials in a mirror's URL reach no recipe and no message (docs/debian.md).
# Trigger: the mirror requires a password, which `import` gets in the URL and `publish` in a netrc file.
# Expected: no file of the collection and no output has the password, and the source is published.
# CONTROL=1 imports from the same archive without a password.
. "$(dirname "$0")/../lib/debian.sh"
start_devnet
create_archive
create_source demo 1.0-1 'tool\nArchitecture: any'
upload_source main demo
sign_suite main
env --chdir archive python3 - >private-port 2>private.log <<'PYTHON' &
import base64
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

class Handler(SimpleHTTPRequestHandler):
    def do_GET(self) -> None:
        if self.headers["Authorization"] == "Basic " + base64.b64encode(b"reader:secret-word").decode():
            super().do_GET()
        else:
            self.send_error(401)

server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
print(server.server_port, flush=True)
server.serve_forever()
PYTHON
child_pids+=($!)
for _ in $(seq 600); do [ -s private-port ] && break; sleep 0.1; done
is_control || mirror_url=http://reader:secret-word@127.0.0.1:$(<private-port)/
run_import --suite absent demo && report_setup_error "the import of an absent suite succeeded"
mv import.log failure.log
import_sources demo
leaking_files=$(grep -rl secret-word collection failure.log import.log)
[ -z "$leaking_files" ] || report_failure "$(wc -l <<<"$leaking_files") files have the password"
echo 'machine 127.0.0.1 login reader password secret-word' >netrc
export NETRC=$PWD/netrc
hearth publish collection --channel staging >publish.log 2>&1 || report_failure "publish failed: $(tail -n 3 publish.log)"
report_pass "no file has the password, and the source is published"
