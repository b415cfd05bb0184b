#!/bin/bash
# CI: skipped, it is slow
# Promise: an import never lowers the version of a source or of a pinned binary, and `follow` keeps the higher one (D1, D22; docs/debian.md).
# Trigger: `follow` has two mirrors, and has rebuilt a statically linked program for a security update of its library. The first mirror
# then fails. The second has the security suite of the day before, and a current `updates` suite.
# Expected: the program keeps the library's security update.
# CONTROL=1 gives the second mirror the current security suite.
. "$(dirname "$0")/../lib/debian_follow.sh"
read_program() { cat "$apt_root/usr/share/program/content"; }
has_content() { apt-get update >update.log 2>&1 && apt-get install -y program >install.log 2>&1 && [ "$(read_program)" = "$1" ]; }
start_devnet
create_archive
create_source library 1.0-1 "library\nArchitecture: any"
echo vulnerable >sources/library/files/library/content
create_source program 1.0-1 "program\nArchitecture: any\nBuilt-Using: library (= 1.0-1)"
sed -i '1a Build-Depends: library' sources/program/debian/control
echo 'if [ -f /usr/share/library/content ]; then cp /usr/share/library/content files/program/content; fi' >sources/program/build.sh
for name in library program; do upload_source main $name; done
for suite in main security updates; do sign_suite $suite; done
ln -s . archive/first
mkdir archive/second
cp -a archive/dists archive/second/
ln -s ../pool archive/second/pool

hearth debian follow --suite main --suite security --suite updates --mirror "$mirror_url/first" --mirror "$mirror_url/second" \
  --keyring keyring.gpg --output-directory collection --channel staging --interval 1 library program >follow.log 2>&1 &
follow_pid=$!
child_pids+=("$follow_pid")
create_apt_root
wait_until has_content vulnerable

echo fixed >sources/library/files/library/content
add_changelog_entry sources/library library 1.0-1+deb13u1
upload_source security library
sign_suite security
wait_until has_content fixed
fixed_version=$(get_installed_version program)

# Debian signs the `updates` suite again every six hours.
sleep 1
sign_suite updates
cp -a archive/dists/updates archive/second/dists/
is_control && cp -a archive/dists/security archive/second/dists/
rm archive/first
deadline=$((SECONDS + 40))
while ((SECONDS < deadline)); do
  has_content vulnerable &&
    report_failure "apt has upgraded program from $fixed_version, which has the security update, to $(get_installed_version program), which lacks it"
  sleep 1
done
report_pass "program $(get_installed_version program) has the content $(read_program)"
