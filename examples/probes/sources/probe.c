// Prints one line for each value that the sealed profile pins.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/auxv.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>
#include <sys/time.h>
#include <sys/utsname.h>
#include <time.h>
#include <unistd.h>

static void *print_clock_and_randomness(void *label) {
  struct timespec precise, raw;
  struct timeval coarse;
  struct stat status;
  struct statx extended;
  unsigned long call_bytes = 0, device_bytes = 0;
  clock_gettime(CLOCK_REALTIME, &precise);
  syscall(SYS_clock_gettime, CLOCK_REALTIME, &raw);
  gettimeofday(&coarse, NULL);
  printf("%s time %ld %ld.%ld %ld.%ld %ld.%ld\n", (char *)label, time(NULL), precise.tv_sec,
         precise.tv_nsec, raw.tv_sec, raw.tv_nsec, coarse.tv_sec, coarse.tv_usec);
  close(creat("new-file", 0644));
  stat("new-file", &status);
  statx(AT_FDCWD, "new-file", 0, STATX_BASIC_STATS, &extended);
  printf("%s file %ld.%ld %lld.%u\n", (char *)label, status.st_mtim.tv_sec, status.st_mtim.tv_nsec,
         (long long)extended.stx_ctime.tv_sec, extended.stx_ctime.tv_nsec);
  int device = open("/dev/urandom", O_RDONLY);
  if (getrandom(&call_bytes, 8, 0) != 8 || read(device, &device_bytes, 8) != 8) abort();
  printf("%s getrandom %lx\n%s urandom %lx\n", (char *)label, call_bytes, (char *)label, device_bytes);
  return NULL;
}

int main(void) {
  pthread_t thread;
  struct utsname name;
  struct sysinfo system;
  struct rlimit limit;
  cpu_set_t cpus;
  // The first pass traps; the second runs through patched call sites.
  print_clock_and_randomness("first");
  print_clock_and_randomness("second");
  pthread_create(&thread, NULL, print_clock_and_randomness, "thread");
  pthread_join(thread, NULL);
  printf("AT_RANDOM %lx\n", *(unsigned long *)getauxval(AT_RANDOM));
  printf("addresses %p %p\n", (void *)&name, malloc(1));
  uname(&name);
  sysinfo(&system);
  getrlimit(RLIMIT_NPROC, &limit);
  sched_getaffinity(0, sizeof cpus, &cpus);
  printf("host %s %s %u %d %ld %lu %ld\n", name.nodename, name.release, getuid(), CPU_COUNT(&cpus),
         sysconf(_SC_NPROCESSORS_ONLN), system.totalram, (long)limit.rlim_cur);
  return 0;
}
