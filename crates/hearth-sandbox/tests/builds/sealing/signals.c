// Checks one behavior of signals on Linux, which the first argument selects.
#define _GNU_SOURCE
#include <assert.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/sem.h>
#include <sys/sendfile.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <time.h>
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
