/* For LD_PRELOAD: while the file $SLOW_FLAG exists, each sync takes 100 ms longer. */
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int slowly(long call, int descriptor) {
  if (access(getenv("SLOW_FLAG"), F_OK) == 0) usleep(100000);
  return syscall(call, descriptor);
}

int fsync(int descriptor) { return slowly(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return slowly(SYS_fdatasync, descriptor); }
