#!/bin/bash
# CI: required
# Promise: the number of a source's build dependencies does not keep it from being built (docs/debian.md).
# Trigger: a source has more build dependencies than its recipe can list. One of them is rebuilt.
# Expected: the source is built in a root that has them all.
# CONTROL=1 has three build dependencies.
. "$(dirname "$0")/../lib/debian.sh"
create_archive
dependency_count=380
if is_control; then dependency_count=2; fi
mapfile -t names < <(seq -f 'library-%0112g' $dependency_count)
for name in "${names[@]}"; do build_binary main "$name" 1 amd64; done
create_source tool 1.0-1 'tool\nArchitecture: any'
create_source app 1.0-1 'app\nArchitecture: any'
sed -i "1a Build-Depends: $(printf '%s, ' "${names[@]}")tool" sources/app/debian/control
echo "dpkg-query --show | grep -c '^library-\|^tool' >files/app/content || true" >sources/app/build.sh
for name in tool app; do upload_source main $name; done
sign_suite main
run_import app tool || report_failure "the import failed: $(cat import.log)"
hearth build collection app --json >build.json 2>build.log || report_failure "the build failed: $(tail -n 3 build.log)"
dpkg-deb --extract "$(jq -r '.[] | select(.name == "app").other_outputs[].path' build.json)"/*/*.deb tree
installed_count=$(<tree/usr/share/app/content)
[ "$installed_count" = $((dependency_count + 1)) ] || report_failure "the root had $installed_count of $((dependency_count + 1)) dependencies"
report_pass "the root had all $installed_count dependencies"
