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
for stage in "$@" '*'; do
  dpkg --install $stage
  rm $stage
done
rm -f /var/cache/ldconfig/aux-cache /var/log/*.log
