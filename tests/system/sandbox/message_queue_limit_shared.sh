#!/bin/bash
# X7 (a run to which the host refused anything is void), B9.
# Trigger: two concurrent builds each open 6 POSIX message queues, which fits in their fixed RLIMIT_MSGQUEUE. The kernel also charges the
# builder's user, whose default limit holds 9 for all builds together.
# Expected: both open 6, or a run is void. Got: the second succeeds with another output. CONTROL=1 runs them in turn.
. "$(dirname "$0")/../lib/sandbox.sh"
write_root_package
compile_program open_queues <<'SOURCE'
#include <fcntl.h>
#include <mqueue.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  int count = 0;
  for (char name[] = "/a"; name[1] < 'g'; name[1]++) count += mq_open(name, O_CREAT | O_RDWR, 0600, NULL) >= 0;
  printf("%d", count); sleep(5);
}
SOURCE
write_recipe first <<<'open_queues >$out/result'; write_recipe second <<<'open_queues >$out/result'
# An unused user id keeps the case from consuming any other process's quota.
mkdir "$WORK/bin" "$HEARTH_HOME"; chown 54321:54321 "$HEARTH_HOME"; cp "$(type -P hearth)" "$WORK/hearth"; chmod -R a+rX "$WORK"; cd "$WORK"
printf '#!/bin/sh\nexec prlimit --msgqueue=819200 setpriv --reuid 54321 --regid 54321 --clear-groups %s "$@"\n' "$WORK/hearth" >bin/hearth
chmod +x bin/hearth; PATH=$WORK/bin:$PATH
build_result first >first.txt &
is_control && wait; sleep 2
second=$(build_result second); wait
[ "$(cat first.txt)" = 6 ] || fail_setup "the first build gave $(cat first.txt)"
[[ $second != "build exit status 1:"* ]] || is_control || { echo "the run was void: $second"; exit 0; }
report_comparison "queues that the second build opened" 6 "$second"
