// An LD_PRELOAD library that makes one process's disk slow, for bench/run-healing. While the file
// $SLOW_DISK_DIRECTORY/PID exists, every O_DSYNC write of process PID takes 50 ms longer.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/uio.h>
#include <unistd.h>

#define DELAY_MICROS 50000

static ssize_t (*original_writev)(int, const struct iovec *, int);
static char flag_path[PATH_MAX];

__attribute__((constructor)) static void initialize_library(void) {
  original_writev = dlsym(RTLD_NEXT, "writev");
  snprintf(flag_path, sizeof flag_path, "%s/%d", getenv("SLOW_DISK_DIRECTORY"), getpid());
}

ssize_t writev(int descriptor, const struct iovec *buffers, int buffer_count) {
  if ((fcntl(descriptor, F_GETFL) & O_DSYNC) && access(flag_path, F_OK) == 0) {
    usleep(DELAY_MICROS);
  }
  return original_writev(descriptor, buffers, buffer_count);
}
