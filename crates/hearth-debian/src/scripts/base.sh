# shellcheck shell=sh disable=SC2154
# The essential packages' scripts assume each other's files, so all are extracted first.
export DEBIAN_FRONTEND=noninteractive
set --
for name in $essential; do
  dpkg-deb --fsys-tarfile /pkg/"$name"_*archive >/tmp/data.tar
  tar -xmf /tmp/data.tar -C / --keep-directory-symlink --exclude=./dev --exclude=./proc
  set -- "$@" /pkg/"$name"_*archive
done
ln -s mawk /usr/bin/awk
rm /etc/passwd /etc/group
printf '#!/bin/sh\nexit 101\n' >/usr/sbin/policy-rc.d
chmod +x /usr/sbin/policy-rc.d
printf 'force-unsafe-io\nforce-confnew\n' >/etc/dpkg/dpkg.cfg.d/hearth
for name in base-passwd base-files dpkg libc6; do
  dpkg --force-depends --install /pkg/"$name"_*archive
done
rm /usr/bin/awk
dpkg --force-depends --install /pkg/mawk_*archive
dpkg --force-depends --skip-same-version --install "$@"
echo 'man-db man-db/auto-update boolean false' | debconf-set-selections
