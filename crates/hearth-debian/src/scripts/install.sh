# shellcheck shell=sh disable=SC2086
# Installs the packages that each argument names, and then the other inputs but $installed.
export DEBIAN_FRONTEND=noninteractive
mkdir /tmp/packages
cd /tmp/packages || exit
for file in /pkg/*_archive /pkg/*/*/*.deb; do
  name=${file##*/}
  if [ -f "$file" ]; then ln -s "$file" "${name%%_*}"; fi
done
rm -f ${installed:-}
# Each Python package compiles its bytecode when it is configured. Those calls are queued, and run in parallel.
mkdir /tmp/bin
echo '#!/bin/sh' >/tmp/bin/py3compile
cat >>/tmp/bin/py3compile <<'SCRIPT'
{ printf " '%s'" "$@"; echo; } >>/tmp/queue
SCRIPT
chmod +x /tmp/bin/py3compile
for stage in "$@" '*'; do
  PATH=/tmp/bin:$PATH dpkg --auto-deconfigure --install $stage
  rm $stage
done
# Some packages ignore its failure, and bytecode only saves time.
if [ -f /tmp/queue ]; then sort -u /tmp/queue | xargs -L 1 -P "$JOBS" py3compile || true; fi
rm -f /var/cache/ldconfig/aux-cache /var/log/*.log
