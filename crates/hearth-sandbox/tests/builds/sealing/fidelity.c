// Checks one behavior of Linux, which the first argument selects.
#define _GNU_SOURCE
#include <assert.h>
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <netinet/in.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <sys/uio.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <time.h>
#include <ucontext.h>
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

static void start_signal_sender(void) {
  pid_t parent = getpid();
  if (!fork()) {
    while (getppid() == parent && !kill(parent, SIGCHLD) && !kill(parent, SIGCONT)) usleep(5000);
    _exit(0);
  }
}

static void check_ignored_signals(void) {
  static unsigned char data[1 << 20];
  struct epoll_event event;
  sigset_t signals;
  int pipe_ends[2], status, epoll = epoll_create1(0);
  pid_t reader;
  start_signal_sender();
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

static void write_vector(void) {
  static unsigned char data[1024 * 1000], chunk[1 << 16];
  static struct iovec buffers[1024];
  int pipe_ends[2], status;
  for (int index = 0; index < sizeof data; index++) data[index] = index % 251;
  for (int index = 0; index < 1024; index++) buffers[index] = (struct iovec){data + index * 1000, 1000};
  pipe(pipe_ends);
  pid_t reader = fork();
  if (!reader) {
    long offset = 0;
    close(pipe_ends[1]);
    for (long length; (length = read(pipe_ends[0], chunk, sizeof chunk)) > 0; usleep(10000), offset += length)
      assert(!memcmp(chunk, data + offset, length));
    _exit(offset != sizeof data);
  }
  assert(writev(pipe_ends[1], buffers, 1024) == sizeof data);
  close(pipe_ends[1]);
  assert(waitpid(reader, &status, 0) == reader && status == 0);
}

static void check_small_stack(void) {
  static struct { char guard[8192], stack[16384]; } memory;
  static ucontext_t caller, coroutine;
  start_signal_sender();
  getcontext(&coroutine);
  coroutine.uc_stack = (stack_t){.ss_sp = memory.stack, .ss_size = sizeof memory.stack};
  coroutine.uc_link = &caller;
  makecontext(&coroutine, write_vector, 0);
  swapcontext(&caller, &coroutine);
  for (int index = 0; index < sizeof memory.guard; index++) assert(!memory.guard[index]);
}

static void check_connect_timeout(void *address, socklen_t length, int expected_error) {
  struct sockaddr_storage bound_address;
  int family = *(sa_family_t *)address, listener = socket(family, SOCK_STREAM, 0), client = socket(family, SOCK_STREAM, 0);
  assert(!bind(listener, address, length) && !listen(listener, 0));
  length = sizeof bound_address;
  getsockname(listener, (void *)&bound_address, &length);
  assert(!connect(socket(family, SOCK_STREAM, 0), (void *)&bound_address, length));
  assert(poll(&(struct pollfd){listener, POLLIN}, 1, -1) == 1);
  setsockopt(client, SOL_SOCKET, SO_SNDTIMEO, &(struct timeval){0, 200000}, sizeof(struct timeval));
  assert(connect(client, (void *)&bound_address, length) < 0 && errno == expected_error);
}

static void *create_files(void *unused) {
  for (;;) close(creat("file", 0644));
}

// Prints the logical duration of each wait, in milliseconds.
static void measure_interrupted_waits(void) {
  struct epoll_event event;
  struct timespec deadline;
  int socket = open_timed_socket(), epoll = epoll_create1(0);
  start_signal_sender();
  for (int index = 0; index < 5; index++) {
    long start = read_milliseconds(CLOCK_REALTIME);
    deadline = (struct timespec){(start + 200) / 1000, (start + 200) % 1000 * 1000000};
    if (index == 0) assert(recv(socket, &event, 1, 0) < 0 && errno == EAGAIN);
    if (index == 1) assert(epoll_wait(epoll, &event, 1, 200) == 0);
    if (index == 2) assert(select(0, 0, 0, 0, &(struct timeval){0, 200000}) == 0);
    if (index == 3) assert(usleep(200000) == 0);
    if (index == 4) assert(clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &deadline, 0) == 0);
    printf("%ld ", read_milliseconds(CLOCK_REALTIME) - start);
  }
  // A wait that does not expire takes no logical time.
  int sockets[2];
  socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
  if (!fork()) {
    close(sockets[0]);
    while (read(sockets[1], &event, 1) == 1) usleep(100000), write(sockets[1], ".", 1);
    _exit(0);
  }
  setsockopt(sockets[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){100, 0}, sizeof(struct timeval));
  for (int index = 0; index < 3; index++) {
    long start = read_milliseconds(CLOCK_REALTIME);
    write(sockets[0], ".", 1);
    if (index == 1) assert(poll(&(struct pollfd){sockets[0], POLLIN}, 1, 100000) == 1);
    if (index == 2) signal(SIGCHLD, handle_signal);
    while (recv(sockets[0], &event, 1, 0) != 1) assert(index == 2 && errno == EINTR);
    printf("%ld ", read_milliseconds(CLOCK_REALTIME) - start);
  }
}

static void check_signal_in_threads(void) {
  struct epoll_event event;
  pthread_t thread;
  int epoll = epoll_create1(0), timer = timerfd_create(CLOCK_MONOTONIC, 0);
  start_signal_sender();
  pthread_create(&thread, 0, create_files, 0);
  assert(epoll_wait(epoll, &event, 1, 300) == 0);
  epoll_ctl(epoll, EPOLL_CTL_ADD, timer, &(struct epoll_event){EPOLLIN});
  timerfd_settime(timer, 0, &(struct itimerspec){.it_value = {0, 300000000}}, 0);
  assert(epoll_wait(epoll, &event, 1, -1) == 1);
  signal(SIGALRM, handle_signal);
  ualarm(10000, 10000);
  assert(epoll_wait(epoll_create1(0), &event, 1, -1) < 0 && errno == EINTR);
}

// A repetition with the whole timeout would end after 7.8 s.
static void check_socket_deadline(void) {
  int socket = open_timed_socket();
  char byte;
  setsockopt(socket, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){4, 0}, sizeof(struct timeval));
  if (!fork()) usleep(3800000), _exit(0);
  long start = read_milliseconds(CLOCK_MONOTONIC);
  assert(recv(socket, &byte, 1, 0) < 0 && errno == EAGAIN);
  long elapsed = read_milliseconds(CLOCK_MONOTONIC) - start;
  assert(elapsed >= 3990 && elapsed < 7500);
}

// Each iteration lasts 20 ms or more, so the deadline passes within 50 of them.
static void check_fixed_deadline(void) {
  int *futex = mmap(0, sizeof *futex, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  int operation = FUTEX_WAIT_BITSET | FUTEX_CLOCK_REALTIME;
  pid_t parent = getpid();
  // The sleeps of a thread would advance this process's clock.
  if (!fork()) {
    while (getppid() == parent) usleep(20000), syscall(SYS_futex, futex, FUTEX_WAKE, 1, 0);
    _exit(0);
  }
  struct timespec deadline = {time(0) + 1};
  for (int count = 0; !syscall(SYS_futex, futex, operation, 0, &deadline, 0, -1); time(0)) assert(++count < 500);
  assert(errno == ETIMEDOUT && read_milliseconds(CLOCK_REALTIME) >= deadline.tv_sec * 1000);
  int timer = timerfd_create(CLOCK_REALTIME, 0);
  struct itimerspec setting = {.it_value = {time(0) + 1}};
  for (int count = 0; !poll(&(struct pollfd){timer, POLLIN}, 1, 0); time(0)) {
    assert(++count < 500 && !timerfd_settime(timer, TFD_TIMER_ABSTIME, &setting, 0));
    syscall(SYS_futex, futex, FUTEX_WAIT, 0, 0);
  }
}

// The waits of the first two messages add up to the deadline, and the last wait follows no reading.
static void check_predicate_loop(void) {
  int *futex = mmap(0, sizeof *futex, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  int operation = FUTEX_WAIT_BITSET | FUTEX_CLOCK_REALTIME;
  if (!fork()) {
    usleep(1700000), syscall(SYS_futex, futex, FUTEX_WAKE, 1, 0);
    usleep(500000), syscall(SYS_futex, futex, FUTEX_WAKE, 1, 0);
    _exit(0);
  }
  syscall(SYS_futex, futex, operation, 0, &(struct timespec){time(0) + 2}, 0, -1);
  long start = read_milliseconds(CLOCK_MONOTONIC);
  struct timespec deadline = {time(0) + 2};
  while (!syscall(SYS_futex, futex, operation, 0, &deadline, 0, -1)) {}
  assert(read_milliseconds(CLOCK_MONOTONIC) - start >= 900);
}

// Prints the number of entries of a directory that grows, and is listed again, while it is being read.
static void count_listed_entries(void) {
  char name[] = "directory/a", buffer[24];
  int count = 0;
  mkdir("directory", 0755);
  for (; name[10] < 'd'; name[10]++) close(creat(name, 0644));
  for (int directory = open("directory", O_RDONLY); name[10] < 'z' && getdents64(directory, buffer, sizeof buffer) > 0; count++) {
    close(creat(name, 0644));
    name[10]++;
    getdents64(open("directory", O_RDONLY), buffer, sizeof buffer);
  }
  printf("%d", count);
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
  } else if (!strcmp(mode, "small-stack")) {
    check_small_stack();
  } else if (!strcmp(mode, "connect-timeout")) {
    start_signal_sender();
    check_connect_timeout(&(struct sockaddr_un){AF_UNIX}, sizeof(sa_family_t), EAGAIN);
    check_connect_timeout(&(struct sockaddr_in){AF_INET, 0, {htonl(INADDR_LOOPBACK)}}, sizeof(struct sockaddr_in), EINPROGRESS);
  } else if (!strcmp(mode, "interrupted-waits")) {
    measure_interrupted_waits();
  } else if (!strcmp(mode, "signal-in-threads")) {
    check_signal_in_threads();
  } else if (!strcmp(mode, "socket-deadline")) {
    check_socket_deadline();
  } else if (!strcmp(mode, "fixed-deadline")) {
    check_fixed_deadline();
  } else if (!strcmp(mode, "predicate-loop")) {
    check_predicate_loop();
  } else if (!strcmp(mode, "second-reader")) {
    count_listed_entries();
  } else {
    return 2;
  }
}
