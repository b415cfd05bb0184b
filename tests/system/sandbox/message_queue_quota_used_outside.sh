#!/bin/bash
# X7 (a run to which the host refused anything is void).
# Trigger: another program of the builder's user has created 6 POSIX message queues, of the 9 that the default RLIMIT_MSGQUEUE holds.
# Expected: a build that opens 6 is void, in each profile. Got: it succeeds with 3. CONTROL=1 omits the other program.
# CI: required
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox.sh"
write_root_package
compile_program open_queues <<'SOURCE'
#include <fcntl.h>
#include <mqueue.h>
#include <stdio.h>
#include <unistd.h>
int main(int argument_count, char **arguments) {
  int count = 0;
  for (char name[] = "/a"; name[1] < 'g'; name[1]++) count += mq_open(name, O_CREAT | O_RDWR, 0600, NULL) >= 0;
  if (argument_count > 1) return execvp(arguments[1], arguments + 1);
  printf("%d queues", count);
}
SOURCE
write_recipe queues <<<"open_queues >\$out/result"
prefix=$ROOT/bin/open_queues expected=RLIMIT_MSGQUEUE; is_control && prefix='' expected='6 queues'
mkdir "$WORK/bin" "$HEARTH_HOME"; cp "$(type -P hearth)" "$WORK/hearth"; chmod -R a+rX "$WORK"; cd "$WORK" || exit 2
PATH=$WORK/bin:$PATH
# Each build gets an unused user id, and so a quota of its own.
for case in 54322:--keep-going 54323:--isolated; do
  user_id=${case%:*}; chown -R "$user_id:$user_id" "$HEARTH_HOME"
  printf '#!/bin/sh\nexec %s "$@"\n' "unshare --ipc prlimit --msgqueue=819200 setpriv --reuid $user_id --regid $user_id --clear-groups $prefix $WORK/hearth" >bin/hearth
  chmod +x bin/hearth
  result=$(build_result queues "${case#*:}")
  echo "expected '$expected', got '$result'"; [[ $result == *"$expected"* ]] || exit 1
done
