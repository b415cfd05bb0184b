// Waits 50 ms by each method. Prints those after which the wall clock or the real time has advanced
// by too little or too much, and then the wall clock.
#define _GNU_SOURCE
#include <mqueue.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <sys/epoll.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <time.h>
#include <unistd.h>

static const long SECOND = 1000000000, DURATION = 50000000;

static long read_clock(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec * SECOND + now.tv_nsec;
}

static struct timespec to_timespec(long time) { return (struct timespec){time / SECOND, time % SECOND}; }

static void *sleep_in_thread(void *unused) {
  usleep(DURATION / 1000);
  return NULL;
}

#define CHECK_WAIT(...)                                                                      \
  {                                                                                          \
    long real_start = read_clock(CLOCK_BOOTTIME), start = read_clock(CLOCK_REALTIME);        \
    struct timespec deadline = to_timespec(start + DURATION);                                \
    struct itimerspec setting = {.it_value = deadline};                                      \
    __VA_ARGS__;                                                                             \
    long elapsed = read_clock(CLOCK_REALTIME) - start;                                       \
    long real_elapsed = read_clock(CLOCK_BOOTTIME) - real_start;                             \
    if (elapsed < DURATION || elapsed > 1.3 * DURATION || real_elapsed < 0.99 * DURATION)    \
      printf("%s: %ld, really %ld\n", #__VA_ARGS__, elapsed, real_elapsed);                  \
  }

int main(void) {
  pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
  pthread_cond_t condition = PTHREAD_COND_INITIALIZER;
  pthread_t thread;
  sem_t semaphore;
  sigset_t signals;
  timer_t timer;
  struct epoll_event event;
  char buffer[8];
  struct mq_attr attributes = {.mq_maxmsg = 1, .mq_msgsize = sizeof buffer};
  mqd_t queue = mq_open("/queue", O_CREAT | O_RDWR, 0600, &attributes);
  int timer_descriptor = timerfd_create(CLOCK_REALTIME, 0);
  pthread_mutex_lock(&mutex);
  sem_init(&semaphore, 0, 0);
  sigemptyset(&signals);
  sigaddset(&signals, SIGALRM);
  sigprocmask(SIG_BLOCK, &signals, NULL);
  timer_create(CLOCK_REALTIME, NULL, &timer);

  CHECK_WAIT(usleep(50000));
  CHECK_WAIT(for (int index = 0; index < 5; index++) usleep(10000));
  CHECK_WAIT(while (read_clock(CLOCK_REALTIME) < start + DURATION) usleep(10000));
  CHECK_WAIT(poll(NULL, 0, 50));
  CHECK_WAIT(select(0, NULL, NULL, NULL, &(struct timeval){0, 50000}));
  CHECK_WAIT(epoll_wait(epoll_create1(0), &event, 1, 50));
  CHECK_WAIT(sigtimedwait(&signals, NULL, &(struct timespec){0, DURATION}));
  CHECK_WAIT(clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &deadline, NULL));
  CHECK_WAIT(deadline = to_timespec(read_clock(CLOCK_MONOTONIC) + DURATION);
             clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &deadline, NULL));
  CHECK_WAIT(pthread_cond_timedwait(&condition, &mutex, &deadline));
  CHECK_WAIT(sem_timedwait(&semaphore, &deadline));
  CHECK_WAIT(mq_timedreceive(queue, buffer, sizeof buffer, NULL, &deadline));
  CHECK_WAIT(timerfd_settime(timer_descriptor, TFD_TIMER_ABSTIME, &setting, NULL);
             read(timer_descriptor, buffer, sizeof buffer));
  CHECK_WAIT(timer_settime(timer, TIMER_ABSTIME, &setting, NULL); sigwaitinfo(&signals, NULL));
  CHECK_WAIT(ualarm(50000, 0); sigwaitinfo(&signals, NULL));
  CHECK_WAIT(pthread_create(&thread, NULL, sleep_in_thread, NULL); pthread_join(thread, NULL));

  long end = read_clock(CLOCK_REALTIME) + DURATION;
  while (read_clock(CLOCK_REALTIME) < end) {}
  printf("%ld\n", read_clock(CLOCK_REALTIME));
  return 0;
}
