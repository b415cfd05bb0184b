// Waits for a signal in the way that the first argument selects.
#include <pthread.h>
#include <signal.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/signalfd.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

int main(int argument_count, char **arguments) {
  const char *mode = arguments[1];
  struct signalfd_siginfo record;
  sigset_t signals;
  sigemptyset(&signals), sigaddset(&signals, SIGTERM), sigprocmask(SIG_BLOCK, &signals, 0);
  if (!strcmp(mode, "parent-death")) {
    if (fork()) return waitpid(-1, 0, WUNTRACED) < 0;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    return raise(SIGSTOP);
  }
  if (!strcmp(mode, "traced")) {
    if (fork()) return wait(0) < 0;
    ptrace(PTRACE_TRACEME, 0, 0, 0);
  }
  if (!strcmp(mode, "traced-delivery") || !strcmp(mode, "traced-child")) {
    int status, child = fork();
    while (child && wait(&status) > 0) ptrace(PTRACE_CONT, child, 0, WSTOPSIG(status));
    if (child) return 0;
    ptrace(PTRACE_TRACEME, 0, 0, 0);
    if (!strcmp(mode, "traced-delivery")) sigprocmask(SIG_UNBLOCK, &signals, 0), write(1, "ready\n", 6), pause();
    if (fork()) return wait(0) < 0;
  }
  if (!strcmp(mode, "deleted-timer")) {
    timer_t timer;
    timer_create(CLOCK_PROCESS_CPUTIME_ID, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGKILL}, &timer);
    timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 500000000}, 0);
    timer_delete(timer), sleep(1);
  }
  pthread_t thread;
  if (!strcmp(mode, "threaded")) pthread_create(&thread, 0, (void *)pause, 0);
  write(1, "ready\n", 6);
  if (!strcmp(mode, "signalfd")) return read(signalfd(-1, &signals, 0), &record, sizeof record) < 0;
  return sigwaitinfo(&signals, 0) < 0;
}
