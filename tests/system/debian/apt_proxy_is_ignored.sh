#!/bin/bash
# Promise: D5, and docs/apt.md#proxies-and-credentials.
# Trigger: only the proxy in Acquire::http::Proxy reaches the client's source. It and the source need passwords from auth.conf.d, which
# only root can read.
# Expected: apt installs from the channel, and the hook reaches it too. With DIRECT for that host, the update fails.
# An invalid proxy for HTTPS has no effect, and a Proxy-Auto-Detect program that takes 8 s precedes the general proxy.
# CONTROL=1 names the mirror itself as the source.
# CI: required
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/debian_demo.sh"
set_up_demo 'tool\nArchitecture: any'
echo patched >b/files/tool/content
publish_patch
node_url=$(jq -r '[.nodes[] | select(.role == "mirror")][0].url' devnet/devnet.json)
python3 -u - "$node_url" >port 2>proxy.log <<'SERVER' &
import base64, http.client, http.server, sys
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        for name, login, status in [("Proxy-Authorization", b"proxy:5%@", 407), ("Authorization", b"user:password", 401)]:
            if self.headers[name] != "Basic " + base64.b64encode(login).decode():
                return self.send_error(status)
        connection = http.client.HTTPConnection(sys.argv[1].split("/")[2])
        connection.request(self.command, self.path.removeprefix("http://mirror.test"), body, dict(self.headers))
        response = connection.getresponse()
        self.send_response(response.status)
        for name, value in response.getheaders():
            if name.lower() != "transfer-encoding":
                self.send_header(name, value)
        self.end_headers()
        self.wfile.write(response.read())
    do_POST = do_GET
server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
print(server.server_port)
server.serve_forever()
SERVER
child_pids+=($!)
for _ in $(seq 300); do [ -s port ] && break; sleep 0.1; done
create_apt_root
sed -i '/Sandbox::User/d' "$APT_CONFIG"
proxy_url=http://127.0.0.1:$(cat port)
printf '%s\n' "Acquire::http::Proxy \"$proxy_url\";" 'Acquire::Retries "0";' >>"$APT_CONFIG"
install -D -m 600 /dev/stdin "$apt_root/etc/apt/auth.conf.d/site.conf" <<LOGINS
machine $proxy_url login proxy password 5%@
machine http://mirror.test login user password password
LOGINS
source_url=http://mirror.test
! is_control || source_url=$node_url
hearth -q --home "$apt_root/hearth" debian setup-apt --trust-file "$HEARTH_TRUST_FILE" --no-mirrors --source "$source_url" >/dev/null ||
  report_setup_error "setup-apt failed"
unset {http,https,all,no}_proxy {HTTP,HTTPS,ALL,NO}_PROXY
apt-get update >update.log 2>&1 || report_failure "apt-get update failed: $(grep -m1 '^E:' update.log)"
apt-get install -y tool >install.log 2>&1
[ "$(read_content tool)" = patched ] || report_failure "apt did not install the channel's tool: $(tail -n 3 install.log)"
! grep 'no source of' install.log || report_failure "the hook did not use the proxy"
is_control || ! apt-get update -o Acquire::http::Proxy::mirror.test=DIRECT || report_failure "the method used the proxy despite DIRECT"
apt-get update -o 'Acquire::https::Proxy=http://[' >update.log 2>&1 || report_failure "an unused proxy failed the update: $(cat update.log)"
if ! is_control; then
  invalid_proxy=(-o 'Acquire::http::Proxy=http://[')
  ! apt-get update "${invalid_proxy[@]}" >update.log 2>&1 || report_failure "the method ignored an invalid proxy"
  grep -q 'proxy.* is not a valid URL' update.log || report_failure "no message names the invalid proxy: $(cat update.log)"
  # The method runs it as apt's sandbox user.
  install -m 755 /dev/stdin "$apt_root/detect" <<DETECT
#!/bin/sh
[ "\$1" != http://mirror.test/ ] || { sleep 8; echo $proxy_url; }
DETECT
  apt-get update "${invalid_proxy[@]}" -o "Acquire::http::Proxy-Auto-Detect=$apt_root/detect" >update.log 2>&1 ||
    report_failure "the method ignored Proxy-Auto-Detect: $(cat update.log)"
fi
report_pass "the method and the hook used apt's proxy and credentials"
