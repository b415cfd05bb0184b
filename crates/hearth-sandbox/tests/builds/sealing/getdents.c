// Lists the working directory with the old call, a few records at a time.
#include <stdio.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

struct linux_dirent {
  unsigned long inode, offset;
  unsigned short length;
  char name[];
};

int main(void) {
  long buffer[12], length, directory = open(".", O_RDONLY);
  while ((length = syscall(SYS_getdents, directory, buffer, sizeof buffer)) > 0)
    for (char *record = (char *)buffer; record < (char *)buffer + length;) {
      struct linux_dirent *entry = (void *)record;
      record += entry->length;
      printf("%s:%d ", entry->name, record[-1]);
    }
  if (length < 0) printf("%m");
}
