#!/bin/bash
# CI: required
# B4, X2 (one recipe must not stop the builder's other builds).
# Trigger: a build holds more pipes than fs.pipe-user-pages-soft allows (1,024 by default), as a test of descriptor limits or of an event loop does, and succeeds. Meanwhile the same user
# builds a package whose script has one pipeline of 5 bytes.
# Expected: the second build succeeds. Got: it is void, for as long as the first one runs. CONTROL=1 holds 100 pipes.
# shellcheck disable=SC2016
. "$(dirname "$0")/../lib/sandbox_programs.sh"
pipe_count=$(($(cat /proc/sys/fs/pipe-user-pages-soft) / 16 + 76))
[[ $pipe_count -gt 500 && $pipe_count -lt 4000 ]] || fail_setup "fs.pipe-user-pages-soft is disabled, or far from its default of 16384"
is_control && pipe_count=100
write_root_package cat
compile_with_headers hold_pipes <<'SOURCE'
int main(int argument_count, char **arguments) {
  int ends[2];
  for (int index = 0; index < atoi(arguments[1]); index++) if (pipe(ends) || close(ends[1])) return 1;
  close(creat("holding", 0644));
  while (access("release", F_OK)) usleep(100000);
}
SOURCE
write_recipe holder <<<"ulimit -n 4096; hold_pipes $pipe_count; echo held >\$out/result"
write_recipe greeting <<<'echo hello | cat >$out/result'
# The limit applies to each user, so the case takes an otherwise unused one.
user_id=$((1000000 + RANDOM * 8 + RANDOM % 8))
cp "$(type -P hearth)" "$WORK/hearth"; chmod a+x "$(dirname "$WORK")"; chown -R $user_id "$WORK"
build_as_user() {
  PATH=$WORK:$PATH COLLECTION=$COLLECTION HEARTH_HOME=$WORK/$1 setpriv --reuid=$user_id --regid=$user_id --clear-groups \
    bash -c "$(declare -f build_result); build_result $1"
}
build_as_user holder >"$WORK/holder.txt" &
for _ in $(seq 600); do directory=$(find "$WORK/holder" -name holding -printf %h 2>/dev/null); [ -z "$directory" ] || break; sleep 0.1; done
[ -n "$directory" ] || fail_setup "the first build holds no pipes: $(cat "$WORK/holder.txt")"
actual=$(build_as_user greeting)
: >"$directory/release"; wait $!
[ "$(cat "$WORK/holder.txt")" = held ] || fail_setup "the first build: $(cat "$WORK/holder.txt")"
report_comparison "result beside a successful build with $pipe_count pipes" hello "$actual"
