// Preloaded into a node, this holds each sync back while the file $STALL_WHILE exists, as a disk that has stalled does.
// A virtual disk that is merely slow finishes a sync that has begun, even through a power loss.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int when_the_disk_is_back(long call, int file) {
  const char *flag = getenv("STALL_WHILE");
  while (flag && access(flag, F_OK) == 0) usleep(10000);
  return syscall(call, file);
}

int fsync(int file) { return when_the_disk_is_back(SYS_fsync, file); }

int fdatasync(int file) { return when_the_disk_is_back(SYS_fdatasync, file); }
