#!/usr/bin/env bash
# Needs: host network
# The release archive runs `hearth demo` outside the checkout, as a user other than root.
# Its .deb installs into a copy-on-write root with valid units, and a purge keeps the nodes' data.
set -euo pipefail
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT

archive=$(bash "$(dirname "$0")/../../packaging/build-archive.sh" "$directory")
package=$(bash "$(dirname "$0")/../../packaging/build-deb.sh" "$archive")
cd "$directory"
sha256sum --check "$archive.sha256"
tar --extract --strip-components=1 --file "$archive"
ls CHANGELOG.md examples/upstream/base.toml prometheus/hearth.rules.yml
test -x examples/prepare.sh
mkdir temporary
run_as=()
if [ "$(id -u)" -eq 0 ]; then
  chown -R nobody "$directory"
  run_as=(setpriv --reuid=nobody --regid=nogroup --clear-groups)
fi
"${run_as[@]}" env -i PATH=/usr/bin:/bin TMPDIR="$directory/temporary" ./hearth demo 2>&1 | tee demo.log
grep -q 'Hello from a verified package' demo.log
# Fails if the demo left a file behind.
rmdir temporary

mkdir layers
# shellcheck disable=SC2016
unshare --mount bash -euc '
  mount -t tmpfs tmpfs layers
  mkdir layers/{upper,work,root}
  mount -t overlay -o lowerdir=/,upperdir=layers/upper,workdir=layers/work overlay layers/root
  mount -t tmpfs tmpfs layers/root/run
  mount --rbind /dev layers/root/dev
  mount --rbind /proc layers/root/proc
  cp "$1" layers/root/hearth.deb
  env -i PATH=/usr/sbin:/usr/bin:/sbin:/bin chroot layers/root bash -euxs' bash "$package" <<'END'
dpkg --install /hearth.deb
test "$(hearth --version)" = "hearth $(dpkg-query --show --showformat '${Version}' hearth)"
test -x /usr/share/hearth/examples/prepare.sh
systemd-analyze verify --man=no hearth@builder.service hearth@log.service hearth-watch.service
setpriv --reuid=hearth --regid=hearth --clear-groups hearth key generate /var/lib/hearth/node.key
dpkg --install /hearth.deb
dpkg --purge hearth
test ! -e /usr/bin/hearth
test -s /var/lib/hearth/node.key
END
