// Preloaded into a process whose power will be cut. Once the first byte of $POWER_JOURNAL is set, this adds to that
// file what each write to the process's disk replaces, and which writes each sync has covered.
// power.py undoes the others.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

// Syncs are slowed, so that the cut finds writes that are not yet on disk.
enum { SYNC_MICROS = 40000, SYNCED = -1, AT_CURSOR = -1 };

static int journal;
static volatile const char *failing = "";
static pthread_mutex_t order = PTHREAD_MUTEX_INITIALIZER;

__attribute__((constructor)) static void open_the_journal(void) {
  journal = open(getenv("POWER_JOURNAL"), O_RDWR | O_APPEND | O_CLOEXEC);
  failing = mmap(NULL, 1, PROT_READ, MAP_SHARED, journal, 0);
  if (failing == MAP_FAILED) abort();
}

static int is_watched(int file, struct stat *about) {
  return *failing && file > STDERR_FILENO && fstat(file, about) == 0 && S_ISREG(about->st_mode);
}

static void note(int64_t inode, int64_t place, int64_t size, void *bytes, int64_t length) {
  int64_t head[] = {inode, place, size, length};
  struct iovec parts[] = {{head, sizeof head}, {bytes, length}};
  syscall(SYS_writev, journal, parts, 2);
}

static void note_what_is_replaced(int file, off_t place, size_t length) {
  struct stat about;
  char path[32], *old = malloc(length);
  fstat(file, &about);
  if (place == AT_CURSOR) place = fcntl(file, F_GETFL) & O_APPEND ? about.st_size : lseek(file, 0, SEEK_CUR);
  snprintf(path, sizeof path, "/proc/self/fd/%d", file);
  int readable = open(path, O_RDONLY);
  ssize_t found = pread(readable, old, length, place);
  if (found < 0) abort();
  note(about.st_ino, place, about.st_size, old, found);
  close(readable);
  free(old);
}

static ssize_t noted_write(long call, int file, const void *what, size_t count, size_t length, off_t place) {
  struct stat about;
  if (!is_watched(file, &about)) return syscall(call, file, what, count, place);
  pthread_mutex_lock(&order);
  note_what_is_replaced(file, place, length);
  ssize_t written = syscall(call, file, what, count, place);
  pthread_mutex_unlock(&order);
  return written;
}

static int noted_sync(long call, int file) {
  struct stat about;
  if (!is_watched(file, &about)) return syscall(call, file);
  pthread_mutex_lock(&order);
  off_t covered = lseek(journal, 0, SEEK_END);
  pthread_mutex_unlock(&order);
  usleep(SYNC_MICROS);
  int result = syscall(call, file);
  if (result == 0) note(about.st_ino, covered, SYNCED, NULL, 0);
  return result;
}

ssize_t write(int file, const void *bytes, size_t length) {
  return noted_write(SYS_write, file, bytes, length, length, AT_CURSOR);
}

ssize_t pwrite(int file, const void *bytes, size_t length, off_t place) {
  return noted_write(SYS_pwrite64, file, bytes, length, length, place);
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off_t place) { return pwrite(file, bytes, length, place); }

ssize_t writev(int file, const struct iovec *parts, int count) {
  size_t length = 0;
  for (int part = 0; part < count; part++) length += parts[part].iov_len;
  return noted_write(SYS_writev, file, parts, count, length, AT_CURSOR);
}

int fsync(int file) { return noted_sync(SYS_fsync, file); }

int fdatasync(int file) { return noted_sync(SYS_fdatasync, file); }
