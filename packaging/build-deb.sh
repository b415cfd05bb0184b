#!/usr/bin/env bash
# Usage: build-deb.sh ARCHIVE
# Builds a Debian package beside the release archive that build-archive.sh made, and prints its path. Needs dpkg-dev.
set -euo pipefail
[ $# -eq 1 ] || { echo "usage: build-deb.sh ARCHIVE" >&2; exit 2; }
archive=$(realpath -e "$1")
packaging_directory=$(realpath "$(dirname "$0")")
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
cd "$staging_directory"
umask 022

mkdir -p release debian root/{DEBIAN,usr/lib/systemd,usr/share/doc}
tar --extract --strip-components=1 --directory release --file "$archive"
# A pre-release sorts before its release only with a tilde.
version=$(release/hearth --version | cut -d ' ' -f 2 | tr - '~')
architecture=$(dpkg --print-architecture)
install -D release/hearth root/usr/bin/hearth
install -D -m 644 release/completions/hearth.bash root/usr/share/bash-completion/completions/hearth
install -D -m 644 release/completions/hearth.fish root/usr/share/fish/vendor_completions.d/hearth.fish
install -D -m 644 release/completions/hearth.zsh root/usr/share/zsh/vendor-completions/_hearth
mv release/systemd root/usr/lib/systemd/system
mkdir root/usr/share/hearth
mv release/{examples,prometheus} root/usr/share/hearth
cat release/LICENSE-{APACHE,MIT} >release/copyright
rm -r release/{hearth,completions} release/LICENSE-*
mv release root/usr/share/doc/hearth

touch debian/control
dependencies=$(dpkg-shlibdeps -O root/usr/bin/hearth)
install "$packaging_directory"/deb/{postinst,prerm} root/DEBIAN
cat >root/DEBIAN/control <<END
Package: hearth
Version: $version
Architecture: $architecture
Maintainer: ${DEBEMAIL:-The Hearth project}
Installed-Size: $(du --summarize --apparent-size -k root/usr | cut -f 1)
Depends: ${dependencies#shlibs:Depends=}, passwd
Recommends: ca-certificates
Section: devel
Priority: optional
Description: verifiable packages from a network of volunteer builders
 The client, every node, and their systemd units.
END
package=$(dirname "$archive")/hearth_${version}_$architecture.deb
SOURCE_DATE_EPOCH=0 dpkg-deb --root-owner-group -Zgzip --build root "$package" >&2
echo "$package"
