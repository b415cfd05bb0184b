// Uses the control buffer of a socket message in the way that the first argument selects.
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

int main(int argument_count, char **arguments) {
  static char bytes[1 << 20], control[CMSG_SPACE(sizeof(int))] __attribute__((aligned(8)));
  struct msghdr message = {0, 0, &(struct iovec){bytes, 2}, 1, control, sizeof control};
  int sockets[2], unread_count = 1;
  socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
  if (!strcmp(arguments[1], "receive")) {
    if (fork()) return printf("%ld", recvmsg(sockets[0], &message, MSG_WAITALL)) < 0;
    write(sockets[1], "a", 1);
    while (unread_count) usleep(1000), ioctl(sockets[0], FIONREAD, &unread_count);
    kill(getppid(), SIGWINCH), sleep(2);
    return write(sockets[1], "b", 1) != 1;
  }
  for (int index = 0; index < 40; index++) {
    int file = open("file", O_CREAT | O_WRONLY, 0644);
    unlink("file"), write(file, bytes, sizeof bytes);
    *CMSG_FIRSTHDR(&message) = (struct cmsghdr){CMSG_LEN(sizeof file), SOL_SOCKET, SCM_RIGHTS};
    memcpy(CMSG_DATA(CMSG_FIRSTHDR(&message)), &file, sizeof file);
    if (sendmsg(sockets[0], &message, 0) < 0 || close(file)) return 1;
  }
  return sleep(2);
}
