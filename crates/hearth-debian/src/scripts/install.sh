# shellcheck shell=sh disable=SC2086
# Installs the packages that each argument names, and then the other inputs but $installed.
export DEBIAN_FRONTEND=noninteractive
database=/var/lib/dpkg
mkdir /tmp/packages
cd /tmp/packages || exit
for file in /pkg/*_archive /pkg/*/*/*.deb; do
  name=${file##*/}
  if [ -f "$file" ]; then echo "$file" >"${name%%_*}"; fi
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
  files='' stanzas='' lists=''
  # The root already has the files of each package with a stanza from unpack.sh.
  for name in $stage; do
    if [ -s $database/unpacked/$name ]; then
      stanzas="$stanzas $database/unpacked/$name"
      [ -f $database/info/$name.list ] || name=$name:amd64
      lists="$lists $database/info/$name.list"
    else
      read -r file <$name
      files="$files $file"
    fi
  done
  [ -z "$stanzas" ] || cat $stanzas >>$database/status
  for file in $stanzas; do : >$file; done
  [ -z "$files" ] || PATH=/tmp/bin:$PATH dpkg --auto-deconfigure --no-triggers --unpack $files
  if [ "$lists" ] && [ -s $database/triggers/File ]; then
    awk 'NR == FNR { paths[$1] = 1; next } $0 in paths && paths[$0]-- == 1' $database/triggers/File $lists |
      xargs -r -n 1 dpkg-trigger --no-await
  fi
  PATH=/tmp/bin:$PATH dpkg --configure --pending
  rm $stage
done
# Some packages ignore its failure. Bytecode only saves time, and in a single build less than it takes.
if [ "${bytecode:-}" ] && [ -f /tmp/queue ]; then sort -u /tmp/queue | xargs -L 1 -P "$JOBS" py3compile || true; fi
rm -f /var/cache/ldconfig/aux-cache /var/log/*.log
