// Checks one behavior of Linux, which the first argument selects.
#define _GNU_SOURCE
#include <assert.h>
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <pthread.h>
#include <signal.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

// In each function, the instruction before `syscall` ends with the bytes of one that can be patched.
long call_with_prefix(void), call_with_displacement(void), call_with_register(void);
__asm__("call_with_prefix: mov $5, %eax; mov $1, %edi; sub $256, %rsp; mov %rsp, %rsi;"
        "  mov $4, %r8d; syscall; add $256, %rsp; ret\n"
        "call_with_displacement: mov $1, %eax; xor %edx, %edx; mov %rsp, %rsi; mov $-1, %edi;"
        "  {disp32} lea 1(%rax), %edi; syscall; ret\n"
        "call_with_register: push %r15; mov $1, %eax; mov $1, %edi; xor %edx, %edx; mov %rsp, %rsi;"
        "  mov $-100, %r15d; syscall; pop %r15; ret\n");

static void *check_call_sites(void *unused) {
  for (int index = 0; index < 3; index++) {
    assert(call_with_displacement() == 0);
    assert(call_with_prefix() == 0);
    assert(call_with_register() == 0);
  }
  return 0;
}

static long read_milliseconds(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

static int open_timed_socket(void) {
  int sockets[2];
  socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
  assert(!setsockopt(sockets[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){0, 200000}, sizeof(struct timeval)));
  return sockets[0];
}

static void handle_signal(int signal) {}

static void check_ignored_signals(void) {
  static unsigned char data[1 << 20];
  struct epoll_event event;
  sigset_t signals;
  int pipe_ends[2], status, epoll = epoll_create1(0);
  pid_t parent = getpid(), reader;
  if (!fork()) {
    while (getppid() == parent && !kill(parent, SIGCHLD)) usleep(5000);
    _exit(0);
  }
  long start = read_milliseconds(CLOCK_REALTIME);
  assert(epoll_wait(epoll, &event, 1, 200) == 0);
  sigemptyset(&signals);
  assert(sigtimedwait(&signals, 0, &(struct timespec){0, 200000000}) < 0 && errno == EAGAIN);
  assert(recv(open_timed_socket(), data, 1, 0) < 0 && errno == EAGAIN);
  assert(read_milliseconds(CLOCK_REALTIME) - start >= 590);
  for (int index = 0; index < sizeof data; index++) data[index] = index % 251;
  pipe(pipe_ends);
  if (!(reader = fork())) {
    unsigned char chunk[1 << 16];
    long offset = 0;
    close(pipe_ends[1]);
    for (long length; (length = read(pipe_ends[0], chunk, sizeof chunk)) > 0; usleep(10000))
      for (int index = 0; index < length; index++) assert(chunk[index] == data[offset++ % sizeof data]);
    _exit(offset != 2 * sizeof data);
  }
  assert(write(pipe_ends[1], data, sizeof data) == sizeof data);
  struct iovec parts[] = {{data, 100000}, {data + 100000, sizeof data - 100000}};
  assert(writev(pipe_ends[1], parts, 2) == sizeof data);
  close(pipe_ends[1]);
  assert(waitpid(reader, &status, 0) == reader && status == 0);
  signal(SIGPIPE, SIG_IGN);
  pipe(pipe_ends);
  if (!fork()) _exit(read(pipe_ends[0], data, 1));
  close(pipe_ends[0]);
  long length = write(pipe_ends[1], data, sizeof data);
  assert(length > 0 && length < sizeof data);
  signal(SIGCHLD, handle_signal);
  assert(epoll_wait(epoll, &event, 1, -1) < 0 && errno == EINTR);
}

static void check_directory_positions(void) {
  int count = 0;
  mkdir("directory", 0755);
  for (char name[] = "directory/a"; name[10] < 'a' + 20; name[10]++) close(creat(name, 0644));
  DIR *directory = opendir("directory");
  for (struct dirent *entry; (entry = readdir(directory));) {
    long position = telldir(directory);
    count += !unlinkat(dirfd(directory), entry->d_name, 0);
    seekdir(directory, position);
  }
  assert(count == 20);
}

int main(int argument_count, char **arguments) {
  const char *mode = arguments[1];
  char buffer[8] = {0};
  if (!strcmp(mode, "call-sites")) {
    check_call_sites(0);
  } else if (!strcmp(mode, "call-sites-in-thread")) {
    pthread_t thread;
    assert(!pthread_create(&thread, 0, check_call_sites, 0) && !pthread_join(thread, 0));
  } else if (!strcmp(mode, "flags")) {
    long number = SYS_write;
    __asm__ volatile("cmp %%eax, %%eax; syscall; setz %1" : "+a"(number), "=b"(buffer[0]) : "D"(1), "S"(""), "d"(0) : "rcx", "r11");
    assert(buffer[0]);
  } else if (!strcmp(mode, "ignored-signals")) {
    check_ignored_signals();
  } else if (!strcmp(mode, "directory-positions")) {
    check_directory_positions();
  } else if (!strcmp(mode, "small-buffer")) {
    assert(syscall(SYS_getdents64, open(".", O_RDONLY), buffer, sizeof buffer) < 0 && errno == EINVAL);
  } else if (!strcmp(mode, "socket-timeout")) {
    int socket = open_timed_socket();
    long start = read_milliseconds(CLOCK_REALTIME);
    for (int index = 0; index < 1000; index++) assert(recv(socket, buffer, 1, MSG_DONTWAIT) < 0);
    assert(recv(socket, buffer, 1, 0) < 0 && read(socket, buffer, 1) < 0);
    long elapsed = read_milliseconds(CLOCK_REALTIME) - start;
    assert(elapsed >= 380 && elapsed < 200000);
  } else if (!strcmp(mode, "repeated-deadline")) {
    // The first wait returns at once, because the futex has another value.
    int futex = 0, operation = FUTEX_WAIT_BITSET | FUTEX_CLOCK_REALTIME;
    syscall(SYS_futex, &futex, operation, 1, &(struct timespec){time(0) + 2}, 0, -1);
    for (long end = read_milliseconds(CLOCK_MONOTONIC) + 1500; read_milliseconds(CLOCK_MONOTONIC) < end;) {}
    long start = read_milliseconds(CLOCK_MONOTONIC);
    syscall(SYS_futex, &futex, operation, 0, &(struct timespec){time(0) + 2}, 0, -1);
    assert(read_milliseconds(CLOCK_MONOTONIC) - start >= 900);
  } else {
    return 2;
  }
}
