#!/bin/bash
# CI: required
# Promise: a build with dh-r gets the dependencies that it would get in a chroot with apt's lists (docs/debian.md).
# Trigger: like dh-r, the build runs `apt-cache dumpavail` to look up an R package that is not in its root.
# Expected: it finds the package and its version.
# CONTROL=1 does not run apt-cache.
. "$(dirname "$0")/../lib/debian.sh"
create_archive
build_binary main dh-r 1 all
build_binary main r-cran-suggested 1.6-1 all
create_source r-cran-app 1.0-1 'r-cran-app\nArchitecture: any'
sed -i '1a Build-Depends: dh-r' sources/r-cran-app/debian/control
command='apt-cache dumpavail'
if is_control; then command="printf 'Package: r-cran-suggested\nVersion: 1.6-1\n'"; fi
echo "$command | grep -x -A 1 'Package: r-cran-suggested' >files/r-cran-app/content || true" >sources/r-cran-app/build.sh
upload_source main r-cran-app
sign_suite main
import_sources r-cran-app
hearth build collection r-cran-app --json >build.json 2>build.log || report_setup_error "the build failed: $(tail -n 3 build.log)"
dpkg-deb --extract "$(jq -r '.[] | select(.name == "r-cran-app").other_outputs[].path' build.json)"/*/*.deb tree
stanza=$(xargs <tree/usr/share/r-cran-app/content)
[ "$stanza" = 'Package: r-cran-suggested Version: 1.6-1' ] || report_failure "the build found '$stanza'"
report_pass "the build found '$stanza'"
