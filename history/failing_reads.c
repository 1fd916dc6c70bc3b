// Makes reads fail with EIO, and changes no byte. Those of blobs fail while the file FAILING_BLOBS exists, and those of
// rows.db after SOUND_ROW_READS that do not, or from the offset ROWS_FAIL_FROM on.

#include <errno.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_at(int descriptor, const char* part) {
  char link[32];
  char path[4096] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  return readlink(link, path, sizeof path - 1) > 0 && strstr(path, part) != NULL;
}

ssize_t read(int descriptor, void* bytes, size_t size) {
  const char* flag = getenv("FAILING_BLOBS");
  if (flag != NULL && access(flag, F_OK) == 0 && is_at(descriptor, "/blobs/")) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_read, descriptor, bytes, size);
}

ssize_t pread64(int descriptor, void* bytes, size_t size, off_t place) {
  static atomic_int reads;
  const char* sound = getenv("SOUND_ROW_READS");
  const char* first = getenv("ROWS_FAIL_FROM");
  if ((sound != NULL && is_at(descriptor, "/rows.db") && reads++ >= atoi(sound)) ||
      (first != NULL && is_at(descriptor, "/rows.db") && place >= atol(first))) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, descriptor, bytes, size, place);
}
