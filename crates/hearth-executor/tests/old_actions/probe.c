// Prints one behavior of the sandbox, which the first argument selects.
#define _GNU_SOURCE
#include <cpuid.h>
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <netinet/in.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <sys/random.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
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

static char data[1 << 20];

static long read_milliseconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

static void set_timeout(int socket, int option, long milliseconds) {
  struct timeval timeout = {milliseconds / 1000, milliseconds % 1000 * 1000};
  setsockopt(socket, SOL_SOCKET, option, &timeout, sizeof timeout);
}

// Sends the parent three ignored signals, each while it sleeps, and returns once it sleeps again.
static void interrupt_parent(void) {
  char path[32], status[64] = {0};
  sprintf(path, "/proc/%d/stat", getppid());
  for (int file = open(path, O_RDONLY), count = 0; count < 4; usleep(1000))
    if (pread(file, status, sizeof status - 1, 0) > 0 && strstr(status, ") S") && count++ < 3) kill(getppid(), SIGURG);
}

// Returns how many of the 64 words below the red zone a `read` changes.
__attribute__((noinline)) static long count_changed_stack_words(int file) {
  volatile long *stack_pointer;
  long count = 0, number = SYS_read;
  __asm__ volatile("mov %%rsp, %0" : "=r"(stack_pointer));
  for (int index = 17; index < 81; index++) stack_pointer[-index] = 0x5555555555555555;
  __asm__ volatile("syscall" : "+a"(number) : "D"(file), "S"(data), "d"(sizeof data) : "rcx", "r11", "memory");
  for (int index = 17; index < 81; index++) count += stack_pointer[-index] != 0x5555555555555555;
  return count;
}

int main(int argument_count, char **arguments) {
  const char *mode = arguments[1];
  long count = 0;
  int sockets[2];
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
    struct timespec start, end;
    socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
    setsockopt(sockets[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){0, 100000}, sizeof(struct timeval));
    clock_gettime(CLOCK_REALTIME, &start);
    recv(sockets[0], &count, 1, 0);
    clock_gettime(CLOCK_REALTIME, &end);
    count = ((end.tv_sec - start.tv_sec) * 1000000000 + end.tv_nsec - start.tv_nsec) / 1000000;
  } else if (!strcmp(mode, "ignored-signal")) {
    struct epoll_event event;
    int epoll = epoll_create1(0), pipe_ends[2];
    pipe(pipe_ends);
    epoll_ctl(epoll, EPOLL_CTL_ADD, pipe_ends[0], &(struct epoll_event){EPOLLIN});
    if (!fork()) {
      interrupt_parent();
      _exit(write(pipe_ends[1], ".", 1));
    }
    count = epoll_wait(epoll, &event, 1, 60000) < 0 ? errno : 0;
  } else if (!strcmp(mode, "write-timeout")) {
    socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
    set_timeout(sockets[0], SO_SNDTIMEO, 100);
    send(sockets[0], data, sizeof data, MSG_DONTWAIT);
    count = -read_milliseconds();
    write(sockets[0], data, sizeof data);
    count += read_milliseconds();
  } else if (!strcmp(mode, "foreign-timeout")) {
    socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
    if (!fork()) set_timeout(sockets[0], SO_RCVTIMEO, 100), _exit(0);
    wait(NULL);
    count = -read_milliseconds();
    recv(sockets[0], data, 1, 0);
    count += read_milliseconds();
  } else if (!strcmp(mode, "interrupted-vector")) {
    socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
    set_timeout(sockets[0], SO_RCVTIMEO, 60000);
    if (!fork()) interrupt_parent(), _exit(write(sockets[1], ".", 1));
    count = preadv2(sockets[0], &(struct iovec){data, 1}, 1, -1, 0) < 0 ? errno : 0;
    wait(NULL);
  } else if (!strcmp(mode, "reset-connection")) {
    struct sockaddr_in address = {AF_INET, htons(4000), {htonl(INADDR_LOOPBACK)}};
    int listener = socket(AF_INET, SOCK_STREAM, 0), client = socket(AF_INET, SOCK_STREAM, 0);
    bind(listener, &address, sizeof address), listen(listener, 1), connect(client, &address, sizeof address);
    int server = accept(listener, NULL, NULL);
    write(server, ".", 1), write(client, ".", 1);
    // The unread byte makes the last `close` reset the connection.
    if (!fork()) interrupt_parent(), close(server), pause();
    close(server);
    recv(client, data, 2, MSG_WAITALL);
    count = recv(client, data, 1, 0) < 0 ? errno : 0;
  } else if (!strcmp(mode, "own-filter")) {
    struct sock_filter filter[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_clock_gettime, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
    prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, filter});
    count = clock_gettime(CLOCK_MONOTONIC, &(struct timespec){0}) ? errno : 0;
  } else if (!strcmp(mode, "stack-residue")) {
    count = count_changed_stack_words(open("/bin/cat", O_RDONLY));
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
