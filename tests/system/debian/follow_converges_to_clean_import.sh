#!/bin/bash
# CI: skipped, it is slow
# Promise: the result of `follow` depends only on the archive, the patches and the log's verdicts (D13, D14, D22).
# Trigger: SEED selects a sequence of archive updates, patches, failing patches, a first mirror without its pool, and restarts of `follow`.
# Expected: a machine that upgrades after each step ends with the packages that one clean import gives a new machine.
# CONTROL=1 omits the failures and the restarts.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/debian_follow.sh"
names=(library program other)
step_count=12
# Usage: upload_update SOURCE STEP
upload_update() {
  echo "update $2" >"sources/$1/files/$1/upstream"
  add_changelog_entry "sources/$1" "$1" "1.0-1+deb13u$2"
  upload_source main "$1"
  sign_suite main
}
# Usage: replace_patch SOURCE CONTENT [BUILD_COMMAND]
replace_patch() {
  unpack_source "archive/pool/main/$1_1.0-1.dsc"
  echo "$2" >"b/files/$1/content"
  [ -z "${3:-}" ] || echo "$3" >b/build.sh
  git diff --no-index --no-prefix a b >new.patch
  mv new.patch "collection/patches/$1.patch"
}
# An error before the first release ends `follow`, which a service manager then starts again.
ensure_follow() {
  kill -0 "${follow_pid:-}" 2>/dev/null && return
  hearth debian follow --suite main --mirror "$mirror_url/first" --mirror "$mirror_url" --keyring keyring.gpg \
    --output-directory collection --channel staging --interval 1 --all >>follow.log 2>&1 &
  follow_pid=$!
  child_pids+=("$follow_pid")
}
stop_follow() { kill -9 "$follow_pid"; wait "$follow_pid"; } 2>/dev/null
# Upgrades, and prints the version of each package without its revision, and its files.
read_upgraded_state() {
  apt-get update >update.log 2>&1 && apt-get install -y "${names[@]}" >install.log 2>&1 || return
  for name in "${names[@]}"; do echo "$name $(get_installed_version "$name" | sed 's/+~r.*/+~r/')"; done
  (cd "$apt_root/usr/share" && grep -r . "${names[@]}" | sort)
}
start_devnet
create_archive
for name in "${names[@]}"; do create_source "$name" 1.0-1 "$name\nArchitecture: any"; done
sed -i '1a Build-Depends: library' sources/program/debian/control
echo 'if [ -d /usr/share/library ]; then cp /usr/share/library/content files/program/embedded; fi' >sources/program/build.sh
for name in "${names[@]}"; do upload_source main "$name"; done
sign_suite main
mkdir -p collection/patches archive/first
ln -s ../dists ../pool archive/first/
ensure_follow
create_apt_root
wait_until is_offered_with_revision program 1.0-1

RANDOM=${SEED:-1}
steps=() delays=()
for _ in $(seq $step_count); do
  steps+=("$((RANDOM % 9)) ${names[RANDOM % 3]}")
  delays+=($((RANDOM % 4 * 2)))
done
accepted_content=
for index in "${!steps[@]}"; do
  read -r action name <<<"${steps[index]}"
  is_control && ((action > 4)) && continue
  case $action in
    0 | 1) upload_update "$name" "$index" ;;
    2) accepted_content="patch $index" && replace_patch library "$accepted_content" ;;
    3) [ "$name" = library ] || replace_patch "$name" "patch $index" ;;
    4) rm -f "collection/patches/$name.patch"; [ "$name" != library ] || accepted_content= ;;
    5) replace_patch library "patch $index" 'exit 1' ;;
    6) rm archive/first/pool 2>/dev/null || ln -s ../pool archive/first/; upload_update "$name" "$index" ;;
    7 | 8) stop_follow ;;
  esac
  ensure_follow
  sleep "${delays[index]}"
  read_upgraded_state >/dev/null
done
if [ -n "$accepted_content" ]; then replace_patch library "$accepted_content"; else rm -f collection/patches/library.patch; fi

# The same patches, on a second network.
(
  mkdir -p clean/collection && cp -a collection/patches clean/collection/ && cp keyring.gpg clean/ && cd clean || exit
  trap 'hearth devnet down --directory devnet >/dev/null 2>&1; echo "$finding" >result' EXIT
  work_directory=$PWD
  export HEARTH_HOME=$PWD/home
  start_devnet
  import_sources --all --rebuild changed
  publish_collection
  create_apt_root
  read_upgraded_state >../expected
) || report_setup_error "the clean import failed: $(cat clean/result)"
deadline=$((SECONDS + 120))
until read_upgraded_state >actual && cmp -s expected actual; do
  ((SECONDS < deadline)) || report_failure "after the steps ${steps[*]}, apt differs from a clean import: $(diff expected actual; tail -n 3 follow.log)"
  ensure_follow
  sleep 1
done
report_pass "after the steps ${steps[*]}, apt has $(paste -sd ' ' actual)"
