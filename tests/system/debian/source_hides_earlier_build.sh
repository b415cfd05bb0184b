#!/bin/bash
# CI: required
# Promises: B10 (no trust in the fetch source) and D4 (for a failed .deb, "apt gets the newest earlier accepted build").
# Trigger: release 1 has a patched `tool`. In release 2 its build fails, and another source is added. apt's client has one extra source, a
# proxy that answers the listing of release 1 with that of another channel. The log and all mirrors are reachable.
# Expected: apt installs the patched build of release 1, or `apt-get update` fails.
# Seen: `apt-get update` exits 0 and offers no build, so apt installs the archive's unpatched file.
# Cause: hearth-debian/src/release.rs, fetch_existing_packages, does not check the listing of an earlier release against its root hash.
# CONTROL=1 forwards every request unchanged.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/debian_irreproducible.sh"
set_up_demo 'tool\nArchitecture: any'
echo patched >b/files/tool/content
publish_patch
create_source other 1.0-1 'other\nArchitecture: any'
upload_source main other
sign_suite main
echo false >b/build.sh
write_patch demo
import_sources other
hearth -q publish collection --channel staging --wait --timeout 200 >publish.log 2>&1 || report_setup_error "publish failed: $(cat publish.log)"
python3 -u - "$(jq -r '[.nodes[] | select(.role == "mirror")][0].url' devnet/devnet.json)" >proxy.log 2>/dev/null <<'PYTHON' &
import http.client
import http.server
import os
import struct
import sys
import urllib.parse


def encode_first_release(channel):
    return struct.pack("<I", len(channel)) + channel + struct.pack("<BQ", 1, 1)


class Handler(http.server.BaseHTTPRequestHandler):
    def forward_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.path == "/v1/search" and not os.environ.get("CONTROL"):
            body = body.replace(encode_first_release(b"staging"), encode_first_release(b"stable"), 1)
        connection = http.client.HTTPConnection(urllib.parse.urlsplit(sys.argv[1]).netloc, timeout=30)
        del self.headers["Content-Length"]
        connection.request(self.command, self.path, body, dict(self.headers))
        response = connection.getresponse()
        self.send_response_only(response.status)
        for key, value in response.getheaders():
            if key.lower() != "transfer-encoding":
                self.send_header(key, value)
        self.end_headers()
        self.wfile.write(response.read())
        print(self.path, response.status)

    do_GET = do_POST = forward_request


server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
print(server.server_port)
server.serve_forever()
PYTHON
child_pids+=($!)
for _ in $(seq 100); do [ -s proxy.log ] && break; sleep 0.1; done
create_apt_root
hearth -q --home "$apt_root/hearth" debian setup-apt --trust-file "$HEARTH_TRUST_FILE" --source "http://127.0.0.1:$(head -n 1 proxy.log)" >/dev/null ||
  report_setup_error "setup-apt failed"
apt-get update >update.log 2>&1 || report_pass "apt-get update failed: $(grep -m1 '^E:' update.log)"
grep -q '/v1/search 200' proxy.log || report_setup_error "the proxy served no listing"
install_packages tool
[ "$(read_content tool)" = patched ] || report_failure "apt-get update exited 0, and apt installed the archive's unpatched tool $(get_installed_version tool)"
report_pass "apt installed the patched tool $(get_installed_version tool)"
