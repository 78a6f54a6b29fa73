// An LD_PRELOAD library that makes one process's disk slow, for bench/run-healing. While the file
// $SLOW_DISK_DIRECTORY/PID exists, every O_DSYNC write of process PID takes 50 ms longer.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#define DELAY_MICROS 50000

static ssize_t (*original_pwrite)(int, const void *, size_t, off64_t);
static char flag_path[PATH_MAX];

__attribute__((constructor)) static void initialize_library(void) {
  original_pwrite = dlsym(RTLD_NEXT, "pwrite64");
  snprintf(flag_path, sizeof flag_path, "%s/%d", getenv("SLOW_DISK_DIRECTORY"), getpid());
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t length, off64_t offset) {
  if ((fcntl(descriptor, F_GETFL) & O_DSYNC) && access(flag_path, F_OK) == 0) {
    usleep(DELAY_MICROS);
  }
  return original_pwrite(descriptor, buffer, length, offset);
}
