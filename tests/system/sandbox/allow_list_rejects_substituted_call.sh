#!/bin/bash
# Promise: B9 (the upstream build process runs unchanged).
# Trigger: a sealed program installs a seccomp allow-list without `socket`, and opens /dev/urandom.
# Expected: it exits 0, as outside the sandbox. Seen: SIGSYS kills it, because the supervisor substitutes `socket` for the open.
# CONTROL=1 opens /dev/zero.
# shellcheck source=/dev/null disable=SC2016
. "$(dirname "$0")/../lib/sandbox_programs.sh"
device=/dev/urandom; is_control && device=/dev/zero
write_root_package
compile_with_headers open_device <<END
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
int main(void) {
  struct sock_filter filter[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_openat, 2, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_exit_group, 1, 0),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  };
  _exit(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){5, filter}) ||
        open("$device", O_RDONLY) < 0);
}
END
"$ROOT/bin/open_device" || fail_setup "the program fails outside the sandbox"
write_recipe reader <<<'status=0; open_device || status=$?; printf %s $status >$out/result'
report_comparison "exit statuses, sealed and isolated" "0 0" "$(build_result reader) $(build_result reader --isolated)"
