// An LD_PRELOAD library that makes one process's disk slow. While the file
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
static ssize_t (*original_pwrite64)(int, const void *, size_t, off64_t);
static char flag_path[PATH_MAX];

__attribute__((constructor)) static void initialize_library(void) {
  original_writev = dlsym(RTLD_NEXT, "writev");
  original_pwrite64 = dlsym(RTLD_NEXT, "pwrite64");
  snprintf(flag_path, sizeof flag_path, "%s/%d", getenv("SLOW_DISK_DIRECTORY"), getpid());
}

static void delay_write(int descriptor) {
  if ((fcntl(descriptor, F_GETFL) & O_DSYNC) && access(flag_path, F_OK) == 0) {
    usleep(DELAY_MICROS);
  }
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t byte_count, off64_t offset) {
  delay_write(descriptor);
  return original_pwrite64(descriptor, buffer, byte_count, offset);
}

ssize_t writev(int descriptor, const struct iovec *buffers, int buffer_count) {
  delay_write(descriptor);
  return original_writev(descriptor, buffers, buffer_count);
}
