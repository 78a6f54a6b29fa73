// An LD_PRELOAD library that slows one process's disk, its sockets, or its connections to one port.
// The fault lasts while the file $IO_FAULT_DIRECTORY/PID holds six integers:
//
//   DISK_DELAY_MICROS  added to every O_DSYNC write, fsync and fdatasync
//   PORT               selects the TCP connections to this port for the next two
//   SEND_DELAY_MICROS  added to the bytes that the process sends, without blocking it
//   BYTES_PER_SECOND   the limit of each connection, or 0
//   DISK_BYTES_PER_SECOND  the limit of all O_DSYNC writes together, or 0
//   SEND_CPU_MICROS    the CPU time that is added to every write to a socket
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <poll.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define MAX_DESCRIPTOR_COUNT 65536
#define RELOAD_INTERVAL_MICROS 10000

// Bytes that a connection has accepted, but not yet sent.
struct chunk {
  struct chunk *next;
  struct timespec due_time;
  int descriptor;
  unsigned generation;
  size_t byte_count;
  char bytes[];
};

static struct {
  atomic_int port;
  atomic_int chunk_count;
  atomic_uint generation;  // Raised by close, which discards the descriptor's chunks.
  unsigned bytes_per_second;
} connections[MAX_DESCRIPTOR_COUNT];

static atomic_uint disk_delay_micros, fault_port, send_delay_micros, bytes_per_second;
static atomic_uint disk_bytes_per_second, send_cpu_micros;
static atomic_llong disk_idle_nanos;  // When the disk will have finished its accepted writes.
static pthread_mutex_t queue_mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t queue_condition = PTHREAD_COND_INITIALIZER;
static struct chunk *first_chunk, **last_link = &first_chunk;

#define CALL_ORIGINAL(name, ...)                      \
  ({                                                  \
    static __typeof__(name) *original;                \
    if (!original) original = dlsym(RTLD_NEXT, #name); \
    original(__VA_ARGS__);                            \
  })

static void *reload_fault(void *unused) {
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/%d", getenv("IO_FAULT_DIRECTORY"), getpid());
  for (;; usleep(RELOAD_INTERVAL_MICROS)) {
    unsigned values[6] = {0};
    FILE *file = fopen(path, "re");
    if (file) {
      int count = fscanf(file, "%u %u %u %u %u %u", values, values + 1, values + 2, values + 3, values + 4,
                         values + 5);
      if (count != 6) values[1] = values[4] = values[5] = 0;
      fclose(file);
    }
    disk_delay_micros = values[0];
    fault_port = values[1];
    send_delay_micros = values[2];
    bytes_per_second = values[3];
    disk_bytes_per_second = values[4];
    send_cpu_micros = values[5];
  }
  return unused;
}

static void send_chunk(struct chunk *chunk) {
  for (size_t offset = 0; offset < chunk->byte_count;) {
    if (connections[chunk->descriptor].generation != chunk->generation) return;
    ssize_t count = CALL_ORIGINAL(send, chunk->descriptor, chunk->bytes + offset,
                                  chunk->byte_count - offset, MSG_NOSIGNAL);
    if (count < 0 && errno != EAGAIN) return;
    if (count < 0) poll(&(struct pollfd){chunk->descriptor, POLLOUT, 0}, 1, 10);
    offset += count > 0 ? count : 0;
  }
}

static void *send_chunks(void *unused) {
  for (;;) {
    pthread_mutex_lock(&queue_mutex);
    while (!first_chunk) pthread_cond_wait(&queue_condition, &queue_mutex);
    struct chunk *chunk = first_chunk;
    if (!(first_chunk = chunk->next)) last_link = &first_chunk;
    pthread_mutex_unlock(&queue_mutex);
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &chunk->due_time, NULL);
    send_chunk(chunk);
    connections[chunk->descriptor].chunk_count--;
    free(chunk);
  }
  return unused;
}

__attribute__((constructor)) static void start_threads(void) {
  pthread_t thread;
  if (strcmp(program_invocation_short_name, "java") == 0) {
    pthread_create(&thread, NULL, reload_fault, NULL);
    pthread_create(&thread, NULL, send_chunks, NULL);
  }
}

static long long get_monotonic_nanos(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000000LL + time.tv_nsec;
}

static void consume_send_cpu(int descriptor) {
  int type;
  if (!send_cpu_micros || getsockopt(descriptor, SOL_SOCKET, SO_TYPE, &type, &(socklen_t){sizeof type})) return;
  long long end_nanos = get_monotonic_nanos() + 1000LL * send_cpu_micros;
  while (get_monotonic_nanos() < end_nanos) {}
}

// Applies the connection's limit. Returns true if its next bytes must pass through the queue.
static int prepare_send(int descriptor) {
  consume_send_cpu(descriptor);
  if (descriptor < 0 || descriptor >= MAX_DESCRIPTOR_COUNT || !connections[descriptor].port) return 0;
  int is_selected = connections[descriptor].port == (int)fault_port;
  unsigned limit = is_selected ? bytes_per_second : 0;
  if (connections[descriptor].bytes_per_second != limit) {
    connections[descriptor].bytes_per_second = limit;
    unsigned rate = limit ? limit : UINT_MAX;
    setsockopt(descriptor, SOL_SOCKET, SO_MAX_PACING_RATE, &rate, sizeof rate);
  }
  return (is_selected && send_delay_micros) || connections[descriptor].chunk_count;
}

static size_t count_bytes(const struct iovec *buffers, int buffer_count) {
  size_t byte_count = 0;
  for (int index = 0; index < buffer_count; index++) byte_count += buffers[index].iov_len;
  return byte_count;
}

static ssize_t queue_buffers(int descriptor, const struct iovec *buffers, int buffer_count) {
  size_t byte_count = count_bytes(buffers, buffer_count);
  struct chunk *chunk = malloc(sizeof *chunk + byte_count);
  *chunk = (struct chunk){.descriptor = descriptor, .generation = connections[descriptor].generation};
  for (int index = 0; index < buffer_count; index++) {
    memcpy(chunk->bytes + chunk->byte_count, buffers[index].iov_base, buffers[index].iov_len);
    chunk->byte_count += buffers[index].iov_len;
  }
  clock_gettime(CLOCK_MONOTONIC, &chunk->due_time);
  long nanos = chunk->due_time.tv_nsec + 1000L * send_delay_micros;
  chunk->due_time = (struct timespec){chunk->due_time.tv_sec + nanos / 1000000000, nanos % 1000000000};
  connections[descriptor].chunk_count++;
  pthread_mutex_lock(&queue_mutex);
  *last_link = chunk;
  last_link = &chunk->next;
  pthread_cond_signal(&queue_condition);
  pthread_mutex_unlock(&queue_mutex);
  return byte_count;
}

static void delay_disk_write(int descriptor, size_t byte_count) {
  unsigned limit = disk_bytes_per_second;
  if (!(disk_delay_micros || limit) || !(fcntl(descriptor, F_GETFL) & O_DSYNC)) return;
  long long now_nanos = get_monotonic_nanos(), idle_nanos = disk_idle_nanos, due_nanos;
  do {
    due_nanos = (idle_nanos > now_nanos ? idle_nanos : now_nanos) + (limit ? byte_count * 1000000000LL / limit : 0);
  } while (!atomic_compare_exchange_weak(&disk_idle_nanos, &idle_nanos, due_nanos));
  due_nanos += 1000LL * disk_delay_micros;
  struct timespec time = {due_nanos / 1000000000, due_nanos % 1000000000};
  while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, NULL) == EINTR) {}
}

int connect(int descriptor, __CONST_SOCKADDR_ARG address, socklen_t length) {
  int family = address.__sockaddr__->sa_family;
  if (descriptor >= 0 && descriptor < MAX_DESCRIPTOR_COUNT && (family == AF_INET || family == AF_INET6)) {
    connections[descriptor].bytes_per_second = 0;
    connections[descriptor].port = ntohs(address.__sockaddr_in__->sin_port);
  }
  return CALL_ORIGINAL(connect, descriptor, address, length);
}

int close(int descriptor) {
  if (descriptor >= 0 && descriptor < MAX_DESCRIPTOR_COUNT) {
    connections[descriptor].port = 0;
    connections[descriptor].generation++;
  }
  return CALL_ORIGINAL(close, descriptor);
}

int fsync(int descriptor) {
  if (disk_delay_micros) usleep(disk_delay_micros);
  return CALL_ORIGINAL(fsync, descriptor);
}

int fdatasync(int descriptor) {
  if (disk_delay_micros) usleep(disk_delay_micros);
  return CALL_ORIGINAL(fdatasync, descriptor);
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t byte_count, off64_t offset) {
  delay_disk_write(descriptor, byte_count);
  return CALL_ORIGINAL(pwrite64, descriptor, buffer, byte_count, offset);
}

ssize_t writev(int descriptor, const struct iovec *buffers, int buffer_count) {
  if (prepare_send(descriptor)) return queue_buffers(descriptor, buffers, buffer_count);
  delay_disk_write(descriptor, count_bytes(buffers, buffer_count));
  return CALL_ORIGINAL(writev, descriptor, buffers, buffer_count);
}

ssize_t send(int descriptor, const void *buffer, size_t byte_count, int flags) {
  if (prepare_send(descriptor)) return queue_buffers(descriptor, &(struct iovec){(void *)buffer, byte_count}, 1);
  return CALL_ORIGINAL(send, descriptor, buffer, byte_count, flags);
}

ssize_t sendmsg(int descriptor, const struct msghdr *message, int flags) {
  if (prepare_send(descriptor)) return queue_buffers(descriptor, message->msg_iov, message->msg_iovlen);
  return CALL_ORIGINAL(sendmsg, descriptor, message, flags);
}
