#!/bin/bash
# Promises: D3 and D6: apt installs an accepted .deb under its revision.
# Trigger: a binary has many small files and their `md5sums`, and debian/rules compresses it with `-Zxz -z9 -Sextreme`.
# Expected: `apt-get install tool` succeeds.
# Seen: it always fails with "the recompressed control member exceeds the space that is reserved for it".
# Cause: hearth-debian/src/deb.rs, rewrite_control_member, uses xz level 6, and compute_revised_size reserves only 2 kB plus 0.4%.
# CONTROL=1 uses dpkg-deb's default compression.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/debian_irreproducible.sh"
start_devnet
create_archive
create_source demo 1.0-1 'tool\nArchitecture: all'
python3 - <<'PYTHON' || report_setup_error "cannot write the files"
import pathlib
import random

generator = random.Random(1)
names = ["".join(generator.choices("abcdefghijklmnopqrstuvwxyz", k=9)) for _ in range(300)]
for locale in names[:100]:
    directory = pathlib.Path("sources/demo/files/tool", locale)
    directory.mkdir()
    for name in generator.sample(names, 200):
        (directory / f"{name}.txt").write_text(f"{name} {generator.randrange(4)}\n")
PYTHON
(cd sources/demo && find files/tool -type f | sort | xargs md5sum | sed 's| files/| usr/share/|' >debian/md5sums)
options='-Zxz -z9 -Sextreme'
! is_control || options=
sed -i "s|dpkg-deb |cp debian/md5sums debian/tmp/tool/DEBIAN; dpkg-deb $options |" sources/demo/debian/rules
upload_source main demo
sign_suite main
import_sources demo
publish_collection
create_apt_root
update_apt_lists
[ -n "$(get_offered_version tool)" ] || report_setup_error "the channel offers no tool"
apt-get install -y tool >install.log 2>&1 || report_failure "apt-get install exited $?: $(grep -m1 '^E:' install.log)"
report_pass "apt installed tool $(get_installed_version tool)"
