// Makes the pseudo-random calls of the seed in the first argument, and prints each result. The output
// omits what sealing pins: implicit times, block counts, directory order, sizes and link counts.
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define CHOOSE(...) ((long[]){__VA_ARGS__}[lrand48() % (sizeof((long[]){__VA_ARGS__}) / sizeof(long))])
#define CALL(name, ...) print_result(#name, syscall(SYS_##name, __VA_ARGS__))

enum { FIRST_DESCRIPTOR = 100, MILLISECOND = 1000000, SECOND = 1000000000 };
static long seed, data_file;
static unsigned char data[400000], buffer[sizeof data];

static long print_result(const char *name, long result) {
  printf("%s %ld\n", name, result < 0 ? -errno : result);
  return result;
}

static long choose_descriptor(void) { return FIRST_DESCRIPTOR + lrand48() % 4; }

static long choose_directory(void) { return lrand48() % 5 ? AT_FDCWD : choose_descriptor(); }

// No path leaves the working directory.
static const char *choose_path(void) {
  static const char *paths[] = {"a", "a", "b", "b", "c", "a/b", "b/a", "a/", "a/.", "random", "limits", "", "/proc/self/cwd/limits", 0};
  return paths[lrand48() % (sizeof paths / sizeof *paths)];
}

static void print_status(long result, struct stat *status) {
  if (result) return;
  printf("mode %o\n", status->st_mode & ~S_ISGID);
  if (!S_ISDIR(status->st_mode)) printf("size %ld links %ld\n", status->st_size, status->st_nlink);
}

static void set_file_times(void) {
  struct timespec times[2];
  struct stat status;
  const char *path = choose_path();
  long flags = CHOOSE(0, AT_SYMLINK_NOFOLLOW), variant = lrand48() % 4, result;
  for (int index = 0; index < 2; index++)
    times[index] = (struct timespec){CHOOSE(-5, 0, 1600000000, 1704067200, 5000000000, 9000000000), CHOOSE(0, 0, 1, 999999, 999999999, SECOND)};
  if (variant == 0) flags = 0, result = CALL(utimes, path, times);
  else result = CALL(utimensat, AT_FDCWD, path, times, flags);
  if (!result && variant == 1) {
    times[0].tv_sec++, times[1].tv_sec++, times[lrand48() % 2].tv_nsec = UTIME_OMIT;
    CALL(utimensat, AT_FDCWD, path, times, flags);
  }
  if (!result && !fstatat(AT_FDCWD, path, &status, flags))
    printf("times %ld.%ld %ld.%ld\n", status.st_atime, status.st_atim.tv_nsec, status.st_mtime, status.st_mtim.tv_nsec);
}

static void list_directory(void) {
  int directory = open(lrand48() % 2 ? "." : choose_path(), O_RDONLY);
  long capacity = CHOOSE(8, 32, 64, 4096), should_seek = lrand48() % 2, length;
  unsigned long checksum = 0;
  while ((length = getdents64(directory, buffer, capacity)) > 0)
    for (struct dirent64 *entry = (void *)buffer; (void *)entry < (void *)buffer + length; entry = (void *)entry + entry->d_reclen) {
      unsigned long hash = entry->d_type;
      for (char *byte = entry->d_name; *byte; byte++) hash = hash * 1000003 + *byte;
      checksum += hash;
      if (should_seek && lseek(directory, entry->d_off, SEEK_SET) >= 0) break;
    }
  print_result("getdents64", length);
  printf("entries %lx\n", checksum);
  close(directory);
}

static void make_file_call(void) {
  struct stat status;
  struct statx extended_status;
  struct iovec parts[] = {{data, lrand48() % 9}, {data + 50, lrand48() % 5000}};
  long result;
  switch (lrand48() % 22) {
  case 0 ... 3:
    result = openat(choose_directory(), choose_path(), CHOOSE(O_RDONLY, O_WRONLY, O_RDWR) | CHOOSE(0, O_CREAT) | CHOOSE(0, 0, O_TRUNC, O_APPEND, O_EXCL, O_NOFOLLOW, O_PATH), 0700);
    print_result("openat", result < 0 ? result : dup2(result, choose_descriptor()));
    close(result);
    break;
  case 4: CALL(write, choose_descriptor(), data, lrand48() % 3); break;
  case 5: CALL(writev, choose_descriptor(), parts, lrand48() % 3); break;
  case 6: CALL(pwritev2, choose_descriptor(), parts, 2L, CHOOSE(-2, -1, 7), 0L, CHOOSE(0, RWF_APPEND)); break;
  case 7: if (CALL(pread64, choose_descriptor(), buffer, 99L, lrand48() % 20) > 0) printf("byte %d\n", *buffer); break;
  case 8: CALL(ftruncate, choose_descriptor(), CHOOSE(-1, 0, 5000)); break;
  case 9: CALL(renameat2, choose_directory(), choose_path(), choose_directory(), choose_path(), CHOOSE(0, RENAME_NOREPLACE, RENAME_EXCHANGE)); break;
  case 10: CALL(link, choose_path(), choose_path()); break;
  case 11: CALL(symlink, choose_path(), choose_path()); break;
  case 12: CALL(mkdirat, choose_directory(), choose_path(), 0700); break;
  case 13 ... 14: CALL(unlinkat, choose_directory(), choose_path(), CHOOSE(0, 0, AT_REMOVEDIR)); break;
  case 15: print_status(CALL(fstat, choose_descriptor(), CHOOSE(0, (long)&status, (long)&status)), &status); break;
  case 16: print_status(CALL(newfstatat, choose_directory(), choose_path(), &status, CHOOSE(0, AT_SYMLINK_NOFOLLOW)), &status); break;
  case 17: if (!CALL(statx, choose_directory(), choose_path(), 0, STATX_TYPE, &extended_status)) printf("type %o\n", extended_status.stx_mode & S_IFMT); break;
  case 18: set_file_times(); break;
  case 19: list_directory(); break;
  case 20: CALL(sendfile, choose_descriptor(), data_file, &(off_t){0}, CHOOSE(0, 6000, 2 * sizeof data)); break;
  case 21: CALL(getrandom, CHOOSE(0, (long)buffer), CHOOSE(0, 1, 256), CHOOSE(0, 1, 2, 4, 6, 8)); break;
  }
}

static long read_nanoseconds(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec * SECOND + now.tv_nsec;
}

// Prints the result of a wait and, if it expires, whether it has lasted its duration on both clocks.
static void make_wait_call(void) {
  long duration = CHOOSE(0, 1, 3) * MILLISECOND, clock = CHOOSE(CLOCK_REALTIME, CLOCK_MONOTONIC);
  long monotonic_start = read_nanoseconds(CLOCK_MONOTONIC), wall_start = read_nanoseconds(CLOCK_REALTIME), end = read_nanoseconds(clock) + duration;
  struct timespec timeout = {0, duration}, deadline = {end / SECOND, end % SECOND};
  int is_valid = lrand48() % 5, futex = 0, epoll = epoll_create1(0), timer = timerfd_create(clock, 0);
  if (!is_valid) timeout = deadline = (struct timespec){CHOOSE(-1, 0), CHOOSE(-1, SECOND)};
  switch (lrand48() % (is_valid ? 11 : 8)) {
  case 0: CALL(nanosleep, &timeout, 0L); break;
  case 1: CALL(clock_nanosleep, clock, TIMER_ABSTIME, &deadline, 0L); break;
  case 2: CALL(ppoll, &(struct pollfd){timer, POLLIN}, CHOOSE(0, 1), &timeout, 0L, 8L); break;
  case 3: CALL(pselect6, 0, 0L, 0L, 0L, &timeout, 0L); break;
  case 4: CALL(futex, &futex, FUTEX_WAIT, 0, &timeout); break;
  case 5: CALL(futex, &futex, FUTEX_WAIT_BITSET | (clock == CLOCK_REALTIME ? FUTEX_CLOCK_REALTIME : 0), 0, &deadline, 0L, -1L); break;
  case 6: CALL(rt_sigtimedwait, &(long){0}, 0L, &timeout, 8L); break;
  case 7: if (!CALL(timerfd_settime, timer, TFD_TIMER_ABSTIME, &(struct itimerspec){.it_value = deadline}, 0L)) CALL(read, timer, buffer, 8L); break;
  case 8: CALL(poll, 0L, 0, duration / MILLISECOND); break;
  case 9: CALL(epoll_wait, epoll, buffer, 1, duration / MILLISECOND); break;
  case 10: CALL(select, 0, 0L, 0L, 0L, &(struct timeval){0, duration / 1000}); break;
  }
  if (is_valid) printf("elapsed %d %d\n", read_nanoseconds(CLOCK_MONOTONIC) - monotonic_start >= duration, read_nanoseconds(CLOCK_REALTIME) - wall_start >= duration);
  close(epoll), close(timer);
}

static void *verify_stream(void *descriptor) {
  long offset = 0;
  for (long length; (length = read((long)descriptor, buffer, 3000)) > 0; offset += length)
    if (memcmp(buffer, data + offset, length)) abort();
  return (void *)offset;
}

static void transfer_data(void) {
  struct iovec parts[] = {{data, 100000}, {data, 0}, {data + 100000, sizeof data - 100000}};
  int ends[2], variant = lrand48() % 6;
  pthread_t reader;
  void *byte_count;
  variant < 2 ? pipe(ends) : socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
  pthread_create(&reader, 0, verify_stream, (void *)(long)ends[0]);
  if (variant == 4) CALL(sendto, ends[1], data, sizeof data, 0, 0L, 0L);
  else if (variant == 5) CALL(sendmsg, ends[1], &(struct msghdr){.msg_iov = parts, .msg_iovlen = 3}, 0);
  else if (variant % 2) CALL(writev, ends[1], parts, 3L);
  else CALL(write, ends[1], data, sizeof data);
  close(ends[1]), pthread_join(reader, &byte_count), close(ends[0]);
  printf("received %ld\n", (long)byte_count);
}

static void make_nonblocking_calls(void) {
  int ends[2], device = open("/dev/urandom", O_RDONLY);
  pipe(ends);
  for (int index = 0; index < 2; index++) {
    int descriptor = index ? device : ends[1];
    lrand48() % 2 ? CALL(fcntl, descriptor, F_SETFL, O_NONBLOCK) : CALL(ioctl, descriptor, FIONBIO, &(int){1});
  }
  CALL(write, ends[1], data, sizeof data), CALL(write, ends[1], data, sizeof data);
  // A signal that the second thread dequeues can shorten a read beyond the stream's buffer: see docs/sandbox.md.
  CALL(read, device, buffer, (seed & 3) == 3 ? 256 : sizeof buffer);
  close(ends[0]), close(ends[1]), close(device);
}

static void *make_trapped_calls(void *unused) {
  for (;;) syscall(SYS_getcpu, 0L, 0L, 0L);
}

int main(int argument_count, char **arguments) {
  seed = atol(arguments[1]);
  pid_t parent = getpid();
  pthread_t thread;
  srand48(seed), umask(022);
  for (int index = 0; index < sizeof data; index++) data[index] = index % 251;
  write(data_file = memfd_create("data", 0), data, sizeof data);
  // The low bits of the seed add ignored signals and a second thread.
  if (seed & 1 && !fork()) {
    while (getppid() == parent && !kill(parent, SIGCHLD)) usleep(500);
    _exit(0);
  }
  if (seed & 2) pthread_create(&thread, 0, make_trapped_calls, 0);
  for (int index = 0; index < 600; index++) {
    long choice = lrand48() % 100;
    printf("%d: ", index);
    (choice < 1 ? make_nonblocking_calls : choice < 3 ? transfer_data : choice < 9 ? make_wait_call : make_file_call)();
  }
}
