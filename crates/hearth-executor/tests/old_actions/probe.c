// Prints one behavior of the sandbox, which the first argument selects.
#define _GNU_SOURCE
#include <cpuid.h>
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/random.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#ifdef LARGE_ARRAY
volatile char array[2096000000];

int main(void) {
  struct timespec now;
  int is_changed = 0;
  clock_gettime(CLOCK_MONOTONIC, &now);
  for (long address = 0x78000000; address < 0x78001000; address++) is_changed |= array[address - (long)array] != 0;
  printf("%s\n", is_changed ? "changed" : "unchanged");
}
#else
// The last instruction before `syscall` ends with the bytes of `mov eax, 1`.
__attribute__((noinline)) static long rename_exclusively(const char *source, const char *target) {
  register const char *fourth __asm__("r10") = target;
  long result;
  __asm__ volatile("mov $316, %%eax; mov $1, %%r8d; syscall"
                   : "=&a"(result)
                   : "D"((long)AT_FDCWD), "S"(source), "d"((long)AT_FDCWD), "r"(fourth)
                   : "rcx", "r8", "r11", "memory");
  return result;
}

static void create_files(int count) {
  mkdir("directory", 0755);
  for (char name[] = "directory/a"; name[10] < 'a' + count; name[10]++) close(creat(name, 0644));
}

int main(int argument_count, char **arguments) {
  const char *mode = arguments[1];
  long count = 0;
  if (!strcmp(mode, "call-site")) {
    for (char name[] = "a"; name[0] <= 'c'; name[0]++) {
      close(creat("temporary", 0644));
      count += !rename_exclusively("temporary", name);
    }
  } else if (!strcmp(mode, "flags")) {
    long number = SYS_write;
    __asm__ volatile("cmp %%eax, %%eax; syscall; setz %b1" : "+a"(number), "+b"(count) : "D"(1), "S"(""), "d"(0) : "rcx", "r11");
  } else if (!strcmp(mode, "random")) {
    getrandom(&count, 4, 0);
    read(open("/dev/urandom", O_RDONLY), (char *)&count + 4, 3);
  } else if (!strcmp(mode, "clock")) {
    count = time(NULL);
  } else if (!strcmp(mode, "seekdir")) {
    struct dirent *entry;
    create_files(20);
    for (DIR *directory = opendir("directory"); (entry = readdir(directory));) {
      long position = telldir(directory);
      count += !unlinkat(dirfd(directory), entry->d_name, 0);
      seekdir(directory, position);
    }
  } else if (!strcmp(mode, "small-buffer")) {
    char buffer[8];
    count = syscall(SYS_getdents64, open(".", O_RDONLY), buffer, sizeof buffer) < 0 ? errno : 0;
  } else if (!strcmp(mode, "socket-timeout")) {
    int sockets[2];
    struct timespec start, end;
    socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
    setsockopt(sockets[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){0, 100000}, sizeof(struct timeval));
    clock_gettime(CLOCK_REALTIME, &start);
    recv(sockets[0], &count, 1, 0);
    clock_gettime(CLOCK_REALTIME, &end);
    count = ((end.tv_sec - start.tv_sec) * 1000000000 + end.tv_nsec - start.tv_nsec) / 1000000;
  } else if (!strcmp(mode, "ignored-signal")) {
    struct epoll_event event;
    pid_t parent = getpid();
    int epoll = epoll_create1(0), pipe_ends[2];
    pipe(pipe_ends);
    epoll_ctl(epoll, EPOLL_CTL_ADD, pipe_ends[0], &(struct epoll_event){EPOLLIN});
    if (!fork()) {
      // The event follows three signals, each of which the parent receives while it sleeps.
      char path[32], status[64] = {0};
      sprintf(path, "/proc/%d/stat", parent);
      for (int file = open(path, O_RDONLY); count < 3; usleep(1000))
        count += pread(file, status, sizeof status - 1, 0) > 0 && strstr(status, ") S") && !kill(parent, SIGURG);
      _exit(write(pipe_ends[1], ".", 1));
    }
    count = epoll_wait(epoll, &event, 1, 60000) < 0 ? errno : 0;
  } else if (!strcmp(mode, "processor")) {
    for (unsigned leaf = 0, eax, ebx, ecx, edx; leaf < 8; leaf++) {
      __cpuid_count(leaf, 0, eax, ebx, ecx, edx);
      printf("%x %x %x %x\n", eax, ebx, ecx, edx);
    }
    count = -__builtin_ia32_rdtsc();
    count += __builtin_ia32_rdtsc();
  }
  printf("%ld\n", count);
}
#endif
