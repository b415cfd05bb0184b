#!/bin/bash
# CI: required
# Promise: docs/apt.md#versions, of the archive's update under a raised version: "apt downloads and verifies that file as usual."
# Trigger: the archive needs a password, which is in auth.conf with the recommended mode 600. A machine has `tool` 1.0-1+local1 from c4c34014.
# Debian updates `tool` and `editor`. The methods run as _apt, as by default.
# Expected: `apt-get full-upgrade` installs both. With 4ae497b it installs `editor`.
# Got: the method runs `apt-get download` as _apt, which cannot read auth.conf. Every upgrade fails and installs nothing.
# CONTROL=1 makes auth.conf readable for everyone.
# shellcheck source=/dev/null disable=SC2154,SC2016,SC2034
. "$(dirname "$0")/../lib/debian_demo.sh"
. "$(dirname "$0")/../lib/debian_own_versions.sh"
set_up_demo 'tool\nArchitecture: any'
build_binary main editor 1 amd64
sign_suite main
echo patched >b/files/tool/content
add_changelog_entry b demo 1.0-1+local1
publish_patch
python3 -u - >port 2>/dev/null <<'SERVER' &
import base64, functools, http.server
class Handler(http.server.SimpleHTTPRequestHandler):
    def do_GET(self):
        if self.headers["Authorization"] == "Basic " + base64.b64encode(b"user:password").decode():
            return super().do_GET()
        self.send_error(401)
server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), functools.partial(Handler, directory="archive"))
print(server.server_port)
server.serve_forever()
SERVER
child_pids+=($!)
for _ in $(seq 100); do [ -s port ] && break; sleep 0.1; done
create_apt_root
sed -i '/Sandbox::User/d' "$APT_CONFIG"
sed -i "s|$mirror_url|http://127.0.0.1:$(cat port)|" "$apt_root/etc/apt/sources.list"
echo "machine http://127.0.0.1:$(cat port) login user password password" >"$apt_root/etc/apt/auth.conf"
chmod 644 "$apt_root/etc/apt/auth.conf"
is_control || chmod 600 "$apt_root/etc/apt/auth.conf"
update_apt_lists
install_packages tool editor
echo 'echo secured >files/tool/content' >sources/demo/build.sh
build_binary main editor 2 amd64
upload_security_update
update_apt_lists
update_apt_lists
apt-get full-upgrade -y >upgrade.log 2>&1
upgrade_status=$?
[ "$(read_content tool)" = secured ] ||
  report_failure "full-upgrade exited $upgrade_status; editor is $(get_installed_version editor) and tool $(get_installed_version tool): $(grep -m1 401 upgrade.log)"
report_pass "tool and editor $(get_installed_version editor) are updated"
