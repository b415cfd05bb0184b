// Prints what the facility that argv[1] names reports.
#define _GNU_SOURCE
#include <cpuid.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/msg.h>
#include <sys/prctl.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/socket.h>
#include <unistd.h>
#include <x86intrin.h>

static void print_timestamps(void) {
  int options[] = {SO_TIMESTAMP, SO_TIMESTAMPNS}, sockets[2], is_enabled = 1;
  for (int index = 0; index < 2; index++) {
    char control[64];
    struct msghdr message = {.msg_control = control, .msg_controllen = sizeof control};
    socketpair(AF_UNIX, SOCK_DGRAM, 0, sockets);
    setsockopt(sockets[1], SOL_SOCKET, options[index], &is_enabled, sizeof is_enabled);
    send(sockets[0], "", 1, 0);
    recvmsg(sockets[1], &message, 0);
    printf("%ld\n", *(long *)CMSG_DATA(CMSG_FIRSTHDR(&message)));
  }
  struct semid_ds semaphore;
  struct msqid_ds queue;
  struct shmid_ds segment;
  semctl(semget(IPC_PRIVATE, 1, 0600), 0, IPC_STAT, &semaphore);
  msgctl(msgget(IPC_PRIVATE, 0600), IPC_STAT, &queue);
  shmctl(shmget(IPC_PRIVATE, 1, 0600), IPC_STAT, &segment);
  printf("%ld\n%ld\n%ld\n", semaphore.sem_ctime, queue.msg_ctime, segment.shm_ctime);
}

static void print_vdso_time(void) {
  unsigned long entry[2];
  int vector = open("/proc/self/auxv", O_RDONLY);
  while (read(vector, entry, sizeof entry) > 0 && entry[0] != AT_SYSINFO_EHDR) {}
  struct timespec now;
  int (*read_clock)(int, struct timespec *) = dlsym(dlopen("linux-vdso.so.1", RTLD_NOW), "__vdso_clock_gettime");
  read_clock(CLOCK_REALTIME, &now);
  printf("%d %.3s %ld\n", entry[1] == getauxval(AT_SYSINFO_EHDR), (char *)entry[1] + 1, now.tv_sec);
}

static void report_cleanup(int *unused) { puts("unwound"); }

static void *write_until_cancelled(void *pipe_ends) {
  static char buffer[1 << 20];
  __attribute__((cleanup(report_cleanup))) int descriptor = ((int *)pipe_ends)[1];
  while (write(descriptor, buffer, sizeof buffer)) {}
  return NULL;
}

static void cancel_blocked_thread(void) {
  pthread_t thread;
  int pipe_ends[2];
  char byte;
  pipe(pipe_ends);
  pthread_create(&thread, NULL, write_until_cancelled, pipe_ends);
  read(pipe_ends[0], &byte, 1);
  pthread_cancel(thread);
  pthread_join(thread, NULL);
}

int main(int argc, char **argv) {
  if (!strcmp(argv[1], "timestamps")) print_timestamps();
  if (!strcmp(argv[1], "vdso")) print_vdso_time();
  if (!strcmp(argv[1], "cancellation")) cancel_blocked_thread();
  if (!strcmp(argv[1], "cpu")) printf("%d\n", sched_getcpu());
  if (!strcmp(argv[1], "non-dumpable")) {
    prctl(PR_SET_DUMPABLE, 0);
    printf("%d %ld\n", prctl(PR_GET_DUMPABLE), time(NULL));
  }
  if (!strcmp(argv[1], "processor")) {
    unsigned eax, ebx, ecx, edx, cpu;
    __cpuid(1, eax, ebx, ecx, edx);
    unsigned long long first = __rdtsc(), second = __rdtscp(&cpu);
    printf("%x %x %d %u %d %llu\n", eax, ebx, ecx & (bit_RDRND | bit_AVX), cpu, second > first, second);
  }
  return 0;
}
