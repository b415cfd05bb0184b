# shellcheck shell=bash source=/dev/null disable=SC2154
. "$(dirname "${BASH_SOURCE[0]}")/sandbox_btrfs.sh"
has_trigger=true; is_control && has_trigger=false
# Writes the build's file `data`, and corrupts its eleventh page on the disk.
create_corrupt_file() {
  local marker="marker $SRANDOM" offset
  printf '%41000s%s\n%8192s' '' "$marker" '' >"$directory/data"; sync -f "$directory"
  $has_trigger || return
  offset=$(head -c 128M "$WORK/image" | grep -abo -m 1 -F "$marker" | cut -d: -f1)
  printf x | dd of="$WORK/image" bs=1 seek="$offset" conv=notrunc status=none
  dd if="$directory/data" iflag=nocache count=0 status=none
  ! cat "$directory/data" >/dev/null 2>&1 || echo "set-up error: the file is readable, offset $offset" >&2
}
# Builds with `read_file MODE` for each argument, sealed and isolated. Exits 0 if every run is void.
check_corrupt_reads() {
  local expected='may have changed the result' wrong_runs='' option mode result
  is_control && expected=succeeded
  mount_btrfs_home
  for option in --keep-going --isolated; do
    for mode in "$@"; do
      result=$(CONTROL='' build_during_fault "read_file $mode" create_corrupt_file : "$option")
      [[ $result == *"$expected"* ]] || wrong_runs+="$mode $option: $result; "
    done
  done
  report_comparison "runs with an output that the disk changed" "" "$wrong_runs"
}
