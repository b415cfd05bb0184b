// Usage: inject CALL ERROR PROFILE. Makes the call on a file fail with that error, as the file system could, and succeeds.
#include <assert.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

int main(int argument_count, char **arguments) {
  int call = atoi(arguments[1]), error = atoi(arguments[2]), is_sealed = !strcmp(arguments[3], "sealed");
  long file = open("file", O_CREAT | O_RDWR, 0644), buffer[32] = {0};
  // In a sealed build, only the call that has the stub's marker reaches the file system.
  struct sock_filter filter[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 3),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, sizeof(struct seccomp_data) - 4),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 0, is_sealed, 0),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | error),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  };
  assert(!prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){6, filter}));
  int has_descriptor = call == SYS_read || call == SYS_pread64 || call == SYS_write;
  syscall(call, has_descriptor ? file : (long)"file", buffer, 0L, 0L, 0L, 0L);
}
