// Checks one behavior of signals on Linux, which the first argument selects.
#define _GNU_SOURCE
#include <assert.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <netinet/in.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/sem.h>
#include <sys/sendfile.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <time.h>
#include <ucontext.h>
#include <unistd.h>
#include <x86intrin.h>

static _Atomic int handler_thread, sender, signal_code;

static void record_signal(int number, siginfo_t *signal, void *context) {
  sender = signal->si_pid, signal_code = signal->si_code, handler_thread = gettid();
}

static void *create_files(void *unused) {
  for (;;) close(creat("file", 0644));
}

static int is_sleeping(pid_t thread) {
  char path[32], status[64] = {0};
  sprintf(path, "/proc/%d/stat", thread);
  int file = open(path, O_RDONLY);
  read(file, status, sizeof status - 1), close(file);
  return strstr(status, ") S") != 0;
}

// Without `is_child_signal`, the caller is the main thread.
static void *check_handler_thread(void *is_child_signal) {
  int epoll = epoll_create1(0), thread = gettid(), number = is_child_signal ? SIGCHLD : SIGTERM;
  sigaction(number, &(struct sigaction){.sa_sigaction = record_signal, .sa_flags = SA_SIGINFO}, 0);
  for (int index = 0; index < 10; index++) {
    struct epoll_event event;
    handler_thread = 0;
    pid_t child = fork();
    if (!child) {
      for (int count = 0; count < 3; usleep(5000)) count = is_sleeping(thread) ? count + 1 : 0;
      _exit(!is_child_signal && kill(thread, number));
    }
    assert((index % 2 ? epoll_wait(epoll, &event, 1, 20000) : usleep(20000000)) < 0 && errno == EINTR);
    assert(handler_thread == thread && sender == child && signal_code == (is_child_signal ? CLD_EXITED : SI_USER));
    waitpid(child, 0, 0);
  }
  return 0;
}

static void start_signal_sender(void) {
  pid_t parent = getpid();
  if (fork()) return;
  while (getppid() == parent && !kill(parent, SIGCHLD)) usleep(5000);
  _exit(0);
}

static void check_semaphore(void) {
  int semaphore = semget(IPC_PRIVATE, 1, 0600);
  if (!fork()) usleep(300000), _exit(semop(semaphore, &(struct sembuf){0, 1, 0}, 1));
  int result = semop(semaphore, &(struct sembuf){0, -1, 0}, 1);
  semctl(semaphore, 0, IPC_RMID);
  assert(!result);
}

static void check_transfers(void) {
  static unsigned char data[1 << 20], copy[sizeof data];
  int sockets[2], status, file = memfd_create("data", 0);
  for (int index = 0; index < sizeof data; index++) data[index] = index % 251;
  write(file, data, sizeof data);
  socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
  pid_t peer = fork();
  if (!peer) {
    close(sockets[0]);
    for (int offset = 0; offset < 2 * sizeof data; offset += 1 << 16, usleep(5000))
      assert(recv(sockets[1], copy, 1 << 16, MSG_WAITALL) == 1 << 16 && !memcmp(copy, data + offset % sizeof data, 1 << 16));
    for (int offset = 0; offset < 2 * sizeof data; offset += 1 << 16, usleep(5000))
      write(sockets[1], data + offset % sizeof data, 1 << 16);
    _exit(0);
  }
  struct iovec parts[] = {{data, 500000}, {data + 500000, sizeof data - 500000}};
  struct msghdr message = {.msg_iov = parts, .msg_iovlen = 2};
  assert(sendmsg(sockets[0], &message, 0) == sizeof data);
  assert(sendfile(sockets[0], file, &(off_t){0}, 2 * sizeof data) == sizeof data);
  assert(recv(sockets[0], copy, sizeof data, MSG_WAITALL) == sizeof data && !memcmp(copy, data, sizeof data));
  memset(copy, 0, sizeof copy);
  parts[0].iov_base = copy, parts[1].iov_base = copy + 500000;
  assert(recvmsg(sockets[0], &message, MSG_WAITALL) == sizeof data && !memcmp(copy, data, sizeof data));
  assert(waitpid(peer, &status, 0) == peer && status == 0);
  // A send without a reader must expire although signals keep arriving.
  socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
  setsockopt(sockets[0], SOL_SOCKET, SO_SNDTIMEO, &(struct timeval){0, 100000}, sizeof(struct timeval));
  long length = send(sockets[0], data, sizeof data, 0);
  assert(length > 0 && length < sizeof data);
}

static void check_threaded_write(void) {
  static char data[1 << 20];
  int pipe_ends[2];
  pipe(pipe_ends);
  if (!fork()) {
    for (close(pipe_ends[1]); read(pipe_ends[0], data, sizeof data) > 0;) usleep(20000);
    _exit(0);
  }
  assert(write(pipe_ends[1], data, sizeof data) == sizeof data);
  assert(writev(pipe_ends[1], (struct iovec[]){{data, 1}, {data, sizeof data}}, 2) == 1 + sizeof data);
  sigaction(SIGALRM, &(struct sigaction){.sa_sigaction = record_signal, .sa_flags = SA_SIGINFO | SA_RESTART}, 0);
  pipe(pipe_ends), ualarm(100000, 100000);
  long length = write(pipe_ends[1], data, sizeof data);
  assert(length > 0 && length < sizeof data && handler_thread);
}

static void set_timeouts(int socket, int milliseconds) {
  struct timeval timeout = {milliseconds / 1000, milliseconds % 1000 * 1000};
  setsockopt(socket, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
  setsockopt(socket, SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof timeout);
}

static void check_timed_transfers(void) {
  static char data[1 << 20];
  int sockets[2];
  socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
  if (!fork()) {
    close(sockets[0]);
    for (int index = 0; index < 32; index++) write(sockets[1], "", 1), usleep(20000);
    while (read(sockets[1], data, 1 << 16) > 0) usleep(10000);
    _exit(0);
  }
  set_timeouts(sockets[0], 60000);
  struct msghdr message = {.msg_iov = &(struct iovec){data, 16}, .msg_iovlen = 1, .msg_control = data + 64, .msg_controllen = 64};
  assert(recv(sockets[0], data, 16, MSG_WAITALL) == 16);
  assert(recvmsg(sockets[0], &message, MSG_WAITALL) == 16);
  assert(write(sockets[0], data, sizeof data) == sizeof data);
  assert(send(sockets[0], data, sizeof data, 0) == sizeof data);
  sigset_t signals;
  assert(!sigprocmask(SIG_BLOCK, 0, &signals) && !sigismember(&signals, SIGCHLD));
}

// Each child gets a signal after 5 s of a timeout of 6 s, which the parent sets after the fork.
static void check_socket_deadlines(void) {
  static char data[1 << 20];
  pid_t children[8];
  int status;
  for (int index = 0; index < 8; index++) {
    int sockets[2], pipe_ends[2];
    socketpair(AF_UNIX, SOCK_STREAM, 0, sockets), pipe(pipe_ends);
    if (index == 6) *sockets = socket(AF_UNIX, SOCK_STREAM, 0), bind(*sockets, &(struct sockaddr){AF_UNIX}, 2), listen(*sockets, 1);
    if (!(children[index] = fork())) {
      struct timespec start, end;
      read(pipe_ends[0], data, 1), clock_gettime(CLOCK_MONOTONIC, &start);
      switch (index) {
        case 0: while (send(*sockets, data, sizeof data, MSG_DONTWAIT) > 0) {}  // falls through
        case 1: write(*sockets, data, sizeof data); break;
        case 2: case 7: writev(*sockets, &(struct iovec){data, sizeof data}, 1); break;
        case 3: read(*sockets, data, 1); break;
        case 4: recv(*sockets, data, 1, 0); break;
        case 5: splice(*sockets, 0, pipe_ends[1], 0, 1, 0); break;
        case 6: accept(*sockets, 0, 0);
      }
      clock_gettime(CLOCK_MONOTONIC, &end);
      assert(end.tv_sec - start.tv_sec >= 5 && end.tv_sec - start.tv_sec < 11);
      _exit(0);
    }
    set_timeouts(*sockets, 6000), write(pipe_ends[1], "", 1);
  }
  sleep(5);
  for (int index = 0; index < 8; index++) kill(children[index], index == 7 ? SIGCONT : SIGWINCH);
  while (wait(&status) > 0) assert(status == 0);
}

static void *install_handler(void *unused) {
  for (int count = 0; count < 3; usleep(5000)) count = is_sleeping(getpid()) ? count + 1 : 0;
  sigaction(SIGWINCH, &(struct sigaction){.sa_sigaction = record_signal, .sa_flags = SA_SIGINFO}, 0);
  kill(getpid(), SIGWINCH), pause();
}

static void check_late_handler(void) {
  int sockets[2];
  pthread_t thread;
  socketpair(AF_UNIX, SOCK_STREAM, 0, sockets), set_timeouts(sockets[0], 30000);
  pthread_create(&thread, 0, install_handler, 0);
  assert(read(sockets[0], &(char){0}, 1) < 0 && errno == EINTR && handler_thread == getpid());
}

static void wait_until_sleeping(pid_t thread) {
  for (int count = 0; count < 10; usleep(10000)) count = is_sleeping(thread) ? count + 1 : 0;
}

static void check_sendfile_shutdown(void) {
  static char data[8 << 20];
  int sockets[2], file = memfd_create("data", 0);
  write(file, data, sizeof data), socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
  if (!fork()) {
    close(sockets[0]), read(sockets[1], data, 1), wait_until_sleeping(getppid());
    _exit(shutdown(sockets[1], SHUT_RD));
  }
  assert(sendfile(sockets[0], file, &(off_t){0}, sizeof data) > 0);
}

// The peer sends an ignored signal during a transfer. It then resets the connection, or completes the transfer.
static void check_tcp_transfer(int is_receive, int is_reset, int timeout_milliseconds, int has_descriptor_limit) {
  static char data[4 << 20];
  struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t length = sizeof address;
  int listener = socket(AF_INET, SOCK_STREAM, 0), client = socket(AF_INET, SOCK_STREAM, 0), pipe_ends[2];
  setsockopt(listener, SOL_SOCKET, SO_RCVBUF, &(int){1 << 17}, sizeof(int));
  setsockopt(client, SOL_SOCKET, SO_SNDBUF, &(int){1 << 17}, sizeof(int));
  bind(listener, (void *)&address, length), listen(listener, 1), getsockname(listener, (void *)&address, &length);
  assert(!connect(client, (void *)&address, length));
  set_timeouts(client, timeout_milliseconds), pipe(pipe_ends);
  if (!fork()) {
    int server = accept(listener, 0, 0);
    write(server, "part", 4), write(pipe_ends[1], "", 1), read(server, data, 1);
    wait_until_sleeping(getppid()), kill(getppid(), SIGCHLD), wait_until_sleeping(getppid());
    if (is_reset) setsockopt(server, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger));
    else if (is_receive) write(server, data, sizeof data - 4);
    else recv(server, data, sizeof data, MSG_WAITALL);
    _exit(0);
  }
  if (has_descriptor_limit) assert(!setrlimit(RLIMIT_NOFILE, &(struct rlimit){0, 0}));
  read(pipe_ends[0], data, 1), write(client, "", 1);
  struct msghdr message = {.msg_iov = (struct iovec[]){{data, 1 << 20}, {data, 3 << 20}}, .msg_iovlen = 2};
  long count = is_receive ? recvmsg(client, &message, MSG_WAITALL) : writev(client, message.msg_iov, 2);
  assert(count > 0 && (count < sizeof data) == is_reset);
  if (is_reset) assert((is_receive ? read(client, data, 1) : write(client, data, 1)) < 0 && errno == ECONNRESET);
  wait(0);
}

static void *repeat_seek(void *file) {
  for (;;) lseek(*(int *)file, 512, SEEK_SET);
}

static void check_concurrent_seek(void) {
  static char data[4096];
  static int file;
  pthread_t thread;
  file = open("blocks", O_RDWR | O_CREAT, 0600), write(file, data, 1024);
  pthread_create(&thread, 0, repeat_seek, &file);
  for (int index = 0; index < 5000; index++) assert(read(file, data, sizeof data) <= 512);
}

static void check_random_reads(void) {
  static char data[8 << 20];
  int device = open("/dev/urandom", O_RDONLY);
  for (int index = 0; index < 10; index++) {
    assert(read(device, data, sizeof data) == sizeof data);
    assert(readv(device, (struct iovec[]){{data, sizeof data}, {data, sizeof data}}, 2) == 2 * sizeof data);
  }
}

// The stub must make no call of its own for a short read.
static void check_own_filter(char *program, int is_installed) {
  struct sock_filter filter[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_lseek, 2, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_getsockopt, 1, 0),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS),
  };
  int sockets[2];
  char buffer[2];
  socketpair(AF_UNIX, SOCK_STREAM, 0, sockets), set_timeouts(sockets[0], 30000);
  if (!is_installed)
    assert(!prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) && !prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){5, filter}));
  assert(write(sockets[1], "", 1) == 1 && read(sockets[0], buffer, 2) == 1);
  if (!is_installed) assert(!execl(program, program, "own-filter", "installed", NULL));
}

#define ALLOW_CALL(number) BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, number, 0, 1), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)

// After a sleep the stub reports each write, and it calls `gettid` for a monotonic reading.
static void check_allow_list(int uses_prctl) {
  struct sock_filter filter[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
      ALLOW_CALL(SYS_write), ALLOW_CALL(SYS_clock_gettime), ALLOW_CALL(SYS_exit_group),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_getppid, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EDOM),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS),
  };
  struct sock_fprog program = {sizeof filter / sizeof *filter, filter};
  int status, file = creat("file", 0644);
  if (!fork()) {
    usleep(100000), prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    assert(!(uses_prctl ? prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) : syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, 0, &program)));
    _exit(write(file, "", 1) != 1 || clock_gettime(CLOCK_MONOTONIC, &(struct timespec){0}) || syscall(SYS_getppid) != -1 || errno != EDOM);
  }
  assert(wait(&status) > 0 && status == 0);
}

static void install_long_filter(void) {
  static struct sock_filter filter[] = {[0 ... 1199] = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  assert(!prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){1200, filter}));
}

static void check_coroutine_filter(void) {
  static ucontext_t coroutine, caller;
  struct { volatile char data[16384]; char stack[8192]; } locals = {0};
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), getcontext(&coroutine);
  coroutine.uc_stack = (stack_t){locals.stack, 0, sizeof locals.stack}, coroutine.uc_link = &caller;
  makecontext(&coroutine, install_long_filter, 0), swapcontext(&caller, &coroutine);
  for (int index = 0; index < sizeof locals.data; index++) assert(!locals.data[index]);
}

static void send_descriptor(int socket) {
  struct { struct cmsghdr header; int descriptor; } control = {{CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS}, 1};
  struct msghdr message = {.msg_iov = &(struct iovec){"12", 2}, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control};
  assert(sendmsg(socket, &message, 0) == 2);
}

static void check_receive_boundary(void) {
  int sockets[2];
  char buffer[9];
  struct msghdr message = {.msg_iov = (struct iovec[]){{buffer, 3}, {buffer + 3, 6}}, .msg_iovlen = 2};
  struct sockaddr_storage address = {AF_UNIX}, sender_address = {0};
  socklen_t length = sizeof address, sender_length = sizeof address;
  socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
  bind(sockets[0], (void *)&address, sizeof address.ss_family), getsockname(sockets[0], (void *)&address, &length);
  alarm(60);
  send_descriptor(sockets[0]);
  assert(recvfrom(sockets[1], buffer, sizeof buffer, MSG_WAITALL, (void *)&sender_address, &sender_length) == 2);
  assert(sender_length == length && !memcmp(&address, &sender_address, length));
  start_signal_sender();
  for (int index = 0; index < 6; index++) {
    write(sockets[0], "0", 1);
    if (!fork()) usleep(50000), send_descriptor(sockets[0]), _exit(0);
    memset(buffer, 0, sizeof buffer);
    assert((index % 2 ? recvmsg(sockets[1], &message, MSG_WAITALL) : recv(sockets[1], buffer, sizeof buffer, MSG_WAITALL)) == 3);
    assert(!strcmp(buffer, "012"));
  }
}

// The signal is not blocked, so the other thread can dequeue it first.
static void check_signal_records(void) {
  sigset_t signals;
  sigemptyset(&signals), sigaddset(&signals, SIGCHLD);
  sigaction(SIGCHLD, &(struct sigaction){.sa_sigaction = record_signal, .sa_flags = SA_SIGINFO}, 0);
  int descriptor = signalfd(-1, &signals, 0), thread = gettid();
  for (int index = 0; index < 100; index++) {
    struct signalfd_siginfo record;
    pid_t child = fork();
    if (!child) {
      for (int count = 0; count < 3; usleep(2000)) count = is_sleeping(thread) ? count + 1 : 0;
      _exit(7);
    }
    // The alarm ends the read if the handler has taken the signal before it.
    sigaction(SIGALRM, &(struct sigaction){.sa_sigaction = record_signal, .sa_flags = SA_SIGINFO}, 0), ualarm(200000, 200000);
    if (read(descriptor, &record, sizeof record) > 0)
      assert(record.ssi_code == CLD_EXITED && record.ssi_status == 7 && !record.ssi_ptr);
    ualarm(0, 0);
    while (waitpid(child, 0, 0) < 0) {}
  }
}

extern char write_instruction[];
long write_byte(int descriptor);
__asm__("write_byte: mov %rsp, %rsi; mov $1, %edx; mov $1, %eax; write_instruction: syscall; ret");

// musl, and glibc from 2.41, cancel a thread under this condition.
static void exit_at_call_site(int number, siginfo_t *signal, void *context) {
  static int signal_count;
  if (((ucontext_t *)context)->uc_mcontext.gregs[REG_RIP] == (long)write_instruction) _exit(0);
  assert(++signal_count < 1000);
}

static void check_handler_context(void) {
  static char data[1 << 20];
  int pipe_ends[2];
  pipe(pipe_ends), write(pipe_ends[1], data, fcntl(pipe_ends[1], F_GETPIPE_SZ) - 1), write_byte(pipe_ends[1]);
  sigaction(SIGALRM, &(struct sigaction){.sa_sigaction = exit_at_call_site, .sa_flags = SA_SIGINFO | SA_RESTART}, 0);
  for (ualarm(10000, 10000);;) write_byte(pipe_ends[1]);
}

static volatile char *page;

static int is_fault_blocked(void) {
  sigset_t signals;
  volatile long cycle_count = __rdtsc();
  sigprocmask(SIG_BLOCK, 0, &signals);
  return sigismember(&signals, SIGSEGV);
}

static void unprotect_page(int number) {
  assert(is_fault_blocked());
  mprotect((void *)page, 4096, PROT_READ | PROT_WRITE);
}

static void write_protected_page(void) {
  mprotect((void *)page, 4096, PROT_READ);
  *page = 1;
}

static void check_fault_handler(void) {
  sigset_t signals, previous;
  int status;
  page = mmap(0, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  signal(SIGSEGV, unprotect_page), signal(SIGUSR1, unprotect_page);
  write_protected_page();
  assert(!is_fault_blocked());
  sigfillset(&signals), sigprocmask(SIG_BLOCK, &signals, &previous);
  raise(SIGUSR1), sigdelset(&signals, SIGUSR1), sigsuspend(&signals);
  assert(is_fault_blocked());
  if (!fork()) write_protected_page(), _exit(0);
  assert(wait(&status) > 0 && WTERMSIG(status) == SIGSEGV);
  sigprocmask(SIG_SETMASK, &previous, 0);
  write_protected_page();
}

// After the newline, the test moves the main thread to a busy CPU. It then waits for that CPU for longer
// than the interval between ignored signals.
static void check_starved_receiver(void) {
  static char data[400000];
  pid_t parent = getpid();
  int input = memfd_create("input", 0), output = memfd_create("output", 0);
  write(input, data, sizeof data);
  for (int index = 0; index < 3; index++) {
    if (fork()) continue;
    while (getppid() == parent) kill(parent, SIGCHLD), usleep(100);
    _exit(0);
  }
  write(1, "\n", 1), usleep(100000);
  assert(!sched_setscheduler(0, SCHED_BATCH, &(struct sched_param){0}));
  for (int index = 0; index < 50; index++) {
    assert(sendfile(output, input, &(off_t){0}, sizeof data) == sizeof data);
    usleep(100);
  }
}

int main(int argument_count, char **arguments) {
  const char *mode = arguments[1];
  pthread_t thread;
  if (!strcmp(mode, "handler-thread")) {
    pthread_create(&thread, 0, create_files, 0);
    check_handler_thread(0);
    pthread_create(&thread, 0, check_handler_thread, ""), pthread_join(thread, 0);
  } else if (!strcmp(mode, "semaphore")) {
    start_signal_sender();
    pthread_create(&thread, 0, create_files, 0);
    check_semaphore();
  } else if (!strcmp(mode, "transfers")) {
    start_signal_sender();
    check_transfers();
  } else if (!strcmp(mode, "threaded-write")) {
    start_signal_sender();
    pthread_create(&thread, 0, create_files, 0);
    check_threaded_write();
  } else if (!strcmp(mode, "timed-transfers")) {
    start_signal_sender();
    pthread_create(&thread, 0, create_files, 0);
    check_timed_transfers();
  } else if (!strcmp(mode, "random-reads")) {
    start_signal_sender();
    pthread_create(&thread, 0, create_files, 0);
    check_random_reads();
  } else if (!strcmp(mode, "socket-deadlines")) {
    check_socket_deadlines();
  } else if (!strcmp(mode, "sendfile-shutdown")) {
    check_sendfile_shutdown();
  } else if (!strcmp(mode, "tcp-send") || !strcmp(mode, "tcp-receive")) {
    for (int index = 0; index < 4; index++) check_tcp_transfer(!strcmp(mode, "tcp-receive"), index % 2, index / 2 * 60000, 0);
  } else if (!strcmp(mode, "tcp-descriptor-limit")) {
    check_tcp_transfer(1, 0, 0, 1);
  } else if (!strcmp(mode, "coroutine-filter")) {
    check_coroutine_filter();
  } else if (!strcmp(mode, "concurrent-seek")) {
    check_concurrent_seek();
  } else if (!strcmp(mode, "starved-receiver")) {
    check_starved_receiver();
  } else if (!strcmp(mode, "late-handler")) {
    check_late_handler();
  } else if (!strcmp(mode, "own-filter")) {
    check_own_filter(arguments[0], argument_count > 2);
  } else if (!strcmp(mode, "allow-list")) {
    check_allow_list(0), check_allow_list(1);
  } else if (!strcmp(mode, "receive-boundary")) {
    pthread_create(&thread, 0, create_files, 0);
    check_receive_boundary();
  } else if (!strcmp(mode, "signal-records")) {
    for (int index = 0; index < 4; index++) pthread_create(&thread, 0, create_files, 0);
    check_signal_records();
  } else if (!strcmp(mode, "handler-context")) {
    check_handler_context();
  } else if (!strcmp(mode, "fault-handler")) {
    check_fault_handler();
  } else {
    return 2;
  }
}
