# shellcheck shell=bash source=/dev/null disable=SC2154
# Runs `hearth debian follow` on the archive of debian.sh.
. "$(dirname "${BASH_SOURCE[0]}")/debian.sh"

# Usage: start_follow ARGUMENT...
start_follow() {
  hearth debian follow --suite main --mirror "$mirror_url" --keyring keyring.gpg --output-directory collection \
    --channel staging --interval 1 "$@" >follow.log 2>&1 &
  follow_pid=$!
  child_pids+=("$follow_pid")
}
# Usage: wait_until COMMAND...
wait_until() {
  local deadline=$((SECONDS + 300))
  until "$@"; do
    kill -0 "$follow_pid" || report_failure "follow has ended: $(tail -n 3 follow.log)"
    ((SECONDS < deadline)) || report_failure "timeout in '$*': $(tail -n 3 follow.log)"
    sleep 1
  done
}
is_offered() { apt-get update >update.log 2>&1 && [ "$(get_offered_version "$1")" = "$2" ]; }
is_offered_with_revision() { apt-get update >update.log 2>&1 && [[ $(get_offered_version "$1") == "$2"+~r* ]]; }
# Starts a devnet, and an archive whose `program` embeds the content of `library`. The patch of that makes it `faulty`.
set_up_faulty_library() {
  start_devnet
  create_archive
  for name in library program; do create_source $name 1.0-1 "$name\nArchitecture: any"; done
  sed -i '1a Build-Depends: library' sources/program/debian/control
  echo 'if [ -d /usr/share/library ]; then cp /usr/share/library/content files/program/; fi' >sources/program/build.sh
  for name in library program; do upload_source main $name; done
  sign_suite main
  unpack_source archive/pool/main/library_1.0-1.dsc
  echo faulty >b/files/library/content
  write_patch library
}
