// Prints the results of the calls that argv[1] names. Each is a value, or a negated error number.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

static void print_result(long result) { printf("%ld ", result < 0 ? -errno : result); }

static void *lower_limit_and_priority(void *unused) {
  print_result(getpriority(PRIO_PROCESS, 0));
  print_result(setpriority(PRIO_PROCESS, 0, 9));
  print_result(setrlimit(RLIMIT_MEMLOCK, &(struct rlimit){1 << 30, 1 << 30}));
  return unused;
}

static void change_attributes(void) {
  struct { unsigned size, policy; unsigned long flags; int nice; unsigned priority; unsigned long times[3]; } attributes = {48, SCHED_BATCH, 0, 2};
  print_result(syscall(SYS_sched_setattr, 0, &attributes, 0));
  attributes.nice = 1;
  print_result(syscall(SYS_sched_setattr, 0, &attributes, 0));
  print_result(sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){1}));
  print_result(sched_setscheduler(0, SCHED_IDLE, &(struct sched_param){0}));
  print_result(sched_setscheduler(0, SCHED_OTHER, &(struct sched_param){0}));
  pthread_t thread;
  pthread_create(&thread, NULL, lower_limit_and_priority, NULL);
  pthread_join(thread, NULL);
  syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0);
  struct rlimit limit;
  getrlimit(RLIMIT_MEMLOCK, &limit);
  printf("%d %d %lu ", attributes.policy, attributes.nice, limit.rlim_max);
  print_result(setrlimit(RLIMIT_MEMLOCK, &(struct rlimit){1, 1u << 31}));
}

static void read_random_bytes(void) {
  char *buffer = mmap(NULL, 8192, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  int device = open("/dev/urandom", O_RDONLY), sockets[2];
  mprotect(buffer + 4096, 4096, PROT_NONE);
  socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
  print_result(syscall(SYS_getrandom, buffer, 5000, 0));
  print_result(pread(device, buffer, 100, 7));
  print_result(sendfile(sockets[0], device, NULL, 100));
  print_result(pread(sockets[1], buffer, 100, 0));
}

int main(int argc, char **argv) {
  int count = 0;
  if (!strcmp(argv[1], "attributes")) change_attributes();
  if (!strcmp(argv[1], "random")) read_random_bytes();
  if (!strcmp(argv[1], "lease")) print_result(fcntl(open(argv[0], O_RDONLY), F_SETLEASE, F_RDLCK));
  if (!strcmp(argv[1], "vdso")) print_result(munmap((void *)getauxval(AT_SYSINFO_EHDR), 8192));
  if (!strcmp(argv[1], "terminals")) {
    while (posix_openpt(O_RDWR) >= 0) count++;
    print_result(count);
  }
  return 0;
}
