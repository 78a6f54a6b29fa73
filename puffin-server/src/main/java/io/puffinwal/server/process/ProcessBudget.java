package io.puffinwal.server.process;

import static io.puffinwal.protocol.text.Units.formatByteSize;

import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.rpc.NodePool;
import io.puffinwal.server.config.ConfigException;
import io.puffinwal.server.replica.ReplicaLimit;
import io.puffinwal.server.session.SessionLimits;
import io.puffinwal.storage.StoreSettings;
import java.util.Optional;

/**
 * The division of a node's memory and file descriptors. These are limits: memory is allocated only
 * when it is used. docs/reference/configuration.md states the same formulas.
 *
 * @param maxSocketCount accepted sockets, including those in a TLS handshake or a lingering close
 */
record ProcessBudget(long heapBytes, long cacheBytes, int maxSocketCount, SessionLimits sessions) {
  static final int MAX_ADMIN_SOCKET_COUNT = 32;

  private static final long MIN_HEAP_BYTES = 128 << 20;

  /**
   * The cluster state, the store's tasks and the collector's free regions. Matters below 384 MiB.
   */
  private static final long FIXED_HEAP_BYTES = 64 << 20;

  /** What a node that refuses new segments needs beside its replicas. */
  private static final long MIN_WORKING_HEAP_BYTES = 48 << 20;

  /** Compiled code, class metadata and thread stacks. The collector adds 1/16 of the heap. */
  private static final long JVM_OVERHEAD_BYTES = 160 << 20;

  /** The journal's backlog, the other streams' write buffers and the disk's read buffers. */
  private static final long STORAGE_BUFFER_BYTES = 128 << 20;

  private static final long MIN_BUFFER_BYTES = 32 << 20;
  private static final long MAX_BUFFER_BYTES = 2L << 30;
  private static final long MIN_CACHE_BYTES = 4 << 20;

  /** The default memory tier leaves half of the available memory unused, but at most this much. */
  private static final long MAX_UNUSED_BYTES = 2L << 30;

  private static final int BYTES_PER_SOCKET = 32 << 10;
  private static final int HEAP_BYTES_PER_REQUEST = 1 << 10;

  /** Jar files, selectors, ZooKeeper, the admin listener and the warm-up. */
  private static final int FIXED_DESCRIPTOR_COUNT = 256;

  private static final int MIN_SOCKET_DESCRIPTOR_COUNT = 64;

  /**
   * Divides {@code resources}.
   *
   * @param fileCount the data files that the store may keep open
   * @throws ConfigException if they are too small for a node with these settings
   */
  static ProcessBudget divideResources(
      ProcessResources resources,
      StoreSettings store,
      long fileCount,
      Optional<Long> configuredCacheBytes) {
    long heapBytes = resources.maxHeapBytes();
    if (heapBytes < MIN_HEAP_BYTES) {
      throw new ConfigException(
          "The heap is too small: maxHeap=%s required=%s. Raise -Xmx or the container's memory."
              .formatted(formatByteSize(heapBytes), formatByteSize(MIN_HEAP_BYTES)));
    }
    long offHeapBytes =
        Math.min(
            resources.maxDirectBytes(),
            resources.memoryBytes() - heapBytes - heapBytes / 16 - JVM_OVERHEAD_BYTES);
    // A running read holds its records on the heap, so the heap bounds the buffers too.
    long bufferBytes =
        Math.clamp(Math.min(offHeapBytes / 8, heapBytes / 4), MIN_BUFFER_BYTES, MAX_BUFFER_BYTES);
    // The second bufferBytes covers BYTES_PER_SOCKET and the allocator's fragmentation.
    long reservedBytes = STORAGE_BUFFER_BYTES + NodePool.MIN_QUEUE_BUDGET_BYTES + 2 * bufferBytes;
    long availableBytes = offHeapBytes - reservedBytes;
    long defaultBytes = Math.max(availableBytes / 2, availableBytes - MAX_UNUSED_BYTES);
    long cacheBytes =
        configuredCacheBytes.orElse(
            Math.max(MIN_CACHE_BYTES, Math.min(defaultBytes, store.capacityBytes() / 2)));
    if (cacheBytes > availableBytes) {
      throw new ConfigException(
          "Not enough memory outside the heap: storage.cacheSize=%s buffers=%s available=%s. %s"
              .formatted(
                  formatByteSize(cacheBytes),
                  formatByteSize(reservedBytes),
                  formatByteSize(Math.max(0, offHeapBytes)),
                  offHeapBytes == resources.maxDirectBytes()
                      ? "Lower storage.cacheSize, or raise -XX:MaxDirectMemorySize."
                      : "Lower storage.cacheSize or -Xmx, or add memory: memory=%s maxHeap=%s."
                          .formatted(
                              formatByteSize(resources.memoryBytes()), formatByteSize(heapBytes))));
    }
    int socketCount =
        (int)
            Math.min(
                countIncomingDescriptors(resources, fileCount), bufferBytes / BYTES_PER_SOCKET);
    long maxReplicaCount =
        Math.min(heapBytes / 2, (heapBytes - FIXED_HEAP_BYTES) * 3 / 5)
            / ReplicaLimit.HEAP_BYTES_PER_REPLICA;
    return new ProcessBudget(
        heapBytes,
        cacheBytes,
        socketCount,
        new SessionLimits(
            socketCount - socketCount / 8,
            bufferBytes,
            heapBytes / 4 / HEAP_BYTES_PER_REQUEST,
            maxReplicaCount,
            heapBytes / 2 / ReplicaLimit.HEAP_BYTES_PER_REPLICA - maxReplicaCount,
            Math.min(heapBytes * 3 / 4, heapBytes - MIN_WORKING_HEAP_BYTES),
            heapBytes / 8));
  }

  String describeLimits() {
    return "cacheSize=%s connectionBuffers=%s connectionCount=%d requestCount=%d replicaCount=%d"
        .formatted(
            formatByteSize(cacheBytes),
            formatByteSize(sessions.bufferBytes()),
            sessions.maxConnectionCount(),
            sessions.maxRequestCount(),
            sessions.maxReplicaCount());
  }

  /** Returns what remains after the store's files and the outgoing connections to peers. */
  private static long countIncomingDescriptors(ProcessResources resources, long fileCount) {
    long socketCount = resources.maxDescriptorCount() - FIXED_DESCRIPTOR_COUNT - fileCount;
    if (socketCount < MIN_SOCKET_DESCRIPTOR_COUNT) {
      throw new ConfigException(
          "The file descriptor limit is too low: limit=%d required=%d, of which storage.capacity needs %d. Raise it with `ulimit -n` or systemd's LimitNOFILE."
              .formatted(
                  resources.maxDescriptorCount(),
                  FIXED_DESCRIPTOR_COUNT + fileCount + MIN_SOCKET_DESCRIPTOR_COUNT,
                  fileCount));
    }
    long maxOutgoingCount = (long) Limits.MAX_NODE_COUNT * TrafficClass.values().length;
    return socketCount - Math.min(socketCount / 4, maxOutgoingCount);
  }
}
