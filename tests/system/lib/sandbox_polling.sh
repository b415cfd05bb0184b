# shellcheck shell=bash source=/dev/null disable=SC2016
. "$(dirname "${BASH_SOURCE[0]}")/sandbox_programs.sh"
write_root_package sleep date cat stat mkdir mkfifo
compile_with_headers compute <<'END'
int main(void) {
  struct timespec start, now;
  clock_gettime(CLOCK_MONOTONIC, &start);
  do clock_gettime(CLOCK_MONOTONIC, &now);
  while ((now.tv_sec - start.tv_sec) * 1e9 + now.tv_nsec - start.tv_nsec < 5e8);
}
END
# Builds the script $1, and prints the date and a new file's time after it, in seconds since the epoch of the seal.
print_later_times() {
  write_recipe package <<<"$1"'
echo >later; echo $(($(date +%s) - 1704067200))/$(($(stat -c %Y later) - 1704067200)) >$out/result'
  build_result package
}
# Usage: compare_job_speeds JOB SCRIPT [JOB SCRIPT]... Runs each JOB in the background of its SCRIPT, and
# requires the same later times whether the JOB or the SCRIPT starts 0.5 s late. CONTROL=1 never delays the JOB.
compare_job_speeds() {
  local expected='' actual='' job_delay=compute script_delay=:
  ! is_control || { job_delay=: script_delay=compute; }
  while (($#)); do
    expected+=" $(print_later_times "($1) & compute; $2")"
    actual+=" $(print_later_times "($job_delay; $1) & $script_delay; $2")"
    shift 2
  done
  [[ $expected$actual != *"build exit status"* ]] || fail_setup "$expected$actual"
  report_comparison "dates and file times" "${expected# }" "${actual# }"
}
