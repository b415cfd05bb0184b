#!/bin/bash
# X4, X7, B4 (only a fault of the host voids a run).
# Trigger: a build causes EIO as it would on any machine, and continues. It executes a truncated ELF file, or one whose interpreter is
# an empty file, or it opens /dev/stdin after its terminal was hung up.
# Expected: an output. Got: every run is void, "failed with a disk error". CONTROL=1 omits the three failing calls.
# Cause: `find_failed_file_call` in crates/hearth-sandbox/src/helper/seal/disk_errors.rs blames the disk for each EIO of `execve`,
# and resolves /proc/self as the tracer.
# CI: required
# shellcheck source=/dev/null disable=SC2016
. "$(dirname "$0")/../lib/sandbox_programs.sh"
prefix=; is_control && prefix=:
write_root_package head chmod
LINK_OPTION=-pie compile_program custom_loader -Wl,--dynamic-linker=./loader <<<'int main(void) {}'
compile_with_headers reopen_terminal <<'END'
int main(void) {
  int master = posix_openpt(O_RDWR | O_NOCTTY);
  unlockpt(master), dup2(open(ptsname(master), O_RDWR | O_NOCTTY), 0), close(master);
  return open("/dev/stdin", O_RDONLY) < 0;
}
END
void_runs=
for option in --keep-going --isolated; do
  for program in ./truncated custom_loader reopen_terminal; do
    write_recipe probe <<<"head -c 800 /bin/custom_loader >truncated; : >loader; chmod +x truncated loader
$prefix $program || :; echo succeeded >\$out/result"
    result=$(build_result probe "$option"); echo "$program with $option: $result"
    [ "$result" = succeeded ] || void_runs+="$program $option; "
  done
done
report_comparison "void runs" "" "$void_runs"
