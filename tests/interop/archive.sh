#!/usr/bin/env bash
# Needs: host network
# The release archive runs `hearth demo` outside the checkout, as a user other than root.
set -euo pipefail
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT

archive=$(bash "$(dirname "$0")/../../packaging/build-archive.sh" "$directory")
cd "$directory"
sha256sum --check "$archive.sha256"
tar --extract --strip-components=1 --file "$archive"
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
