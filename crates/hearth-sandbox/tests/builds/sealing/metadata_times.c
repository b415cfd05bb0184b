// Makes each call that changes no content after a sleep, and prints those that leave a change time's second unchanged.
#define _GNU_SOURCE
#include <assert.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static long read_change_time(const char *path) {
  struct stat status;
  assert(!lstat(path, &status));
  return status.st_ctime;
}

#define CHECK(path, call, ...)                               \
  do {                                                       \
    assert(!utimensat(AT_FDCWD, path, NULL, 0));             \
    long before = read_change_time(path);                    \
    sleep(1);                                                \
    assert(!syscall(call, __VA_ARGS__));                     \
    if (read_change_time(path) <= before) puts(#call);       \
  } while (0)

int main(void) {
  int file = creat("file", 0600);
  assert(!mkdir("directory", 0700) && !close(creat("first", 0600)) && !close(creat("second", 0600)));
  CHECK("file", SYS_chmod, "file", 0644);
  CHECK("file", SYS_fchmod, file, 0600);
  CHECK("file", SYS_fchmodat, AT_FDCWD, "file", 0644);
  CHECK("file", SYS_chown, "file", getuid(), getgid());
  CHECK("file", SYS_lchown, "file", getuid(), -1);
  CHECK("file", SYS_fchown, file, -1, getgid());
  CHECK("file", SYS_fchownat, AT_FDCWD, "file", getuid(), getgid(), 0);
  CHECK(".", SYS_unlink, "first");
  CHECK(".", SYS_unlinkat, AT_FDCWD, "second", 0);
  CHECK(".", SYS_rmdir, "directory");
  assert(chown("file", getuid() + 1, -1) < 0 && errno == EPERM);
}
