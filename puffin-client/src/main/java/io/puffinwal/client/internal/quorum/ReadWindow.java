package io.puffinwal.client.internal.quorum;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Read;
import io.puffinwal.protocol.message.Records;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Bounds the bulk reads that this client has outstanding at one node. A node cannot cancel a queued
 * read, so without the bound, retries and hedged reads would multiply the load of a busy cluster.
 * Not thread-safe.
 */
public final class ReadWindow {
  public static final int MAX_OUTSTANDING_READS = 8;

  private static final long MIN_TIMEOUT_TICKS = 100;
  private static final long MAX_TIMEOUT_TICKS = 1200;

  /** The timeout is this multiple of the last read's duration, so queueing alone expires none. */
  private static final int TIMEOUT_FACTOR = 3;

  private record QueuedRead(Read read, BooleanSupplier isNeeded, Consumer<Message> callback) {}

  private final ClusterView cluster;
  private final String nodeId;
  private final ArrayDeque<QueuedRead> queuedReads = new ArrayDeque<>();
  private int outstandingCount;
  private long lastDurationTicks;
  private long lastProgressTick = Long.MIN_VALUE;

  public ReadWindow(ClusterView cluster, String nodeId) {
    this.cluster = cluster;
    this.nodeId = nodeId;
  }

  boolean hasCapacity() {
    return outstandingCount < MAX_OUTSTANDING_READS;
  }

  /** Returns true if the node has delivered records since the previous tick. */
  boolean isProgressing() {
    return lastProgressTick >= cluster.getTick() - 1;
  }

  /** Sends {@code read} in its turn, unless it is no longer needed by then. */
  void submit(Read read, BooleanSupplier isNeeded, Consumer<Message> callback) {
    queuedReads.add(new QueuedRead(read, isNeeded, callback));
    sendReads();
  }

  private void sendReads() {
    while (hasCapacity() && !queuedReads.isEmpty()) {
      QueuedRead queued = queuedReads.removeFirst();
      if (queued.isNeeded.getAsBoolean()) {
        sendRead(queued);
      }
    }
  }

  private void sendRead(QueuedRead queued) {
    outstandingCount++;
    long startTick = cluster.getTick();
    long timeoutTicks =
        Math.max(
            MIN_TIMEOUT_TICKS, Math.min(MAX_TIMEOUT_TICKS, TIMEOUT_FACTOR * lastDurationTicks));
    cluster
        .getChannel(nodeId, TrafficClass.BULK)
        .request(
            queued.read,
            NodeChannel.TICK.multipliedBy(timeoutTicks),
            response -> {
              outstandingCount--;
              lastDurationTicks = cluster.getTick() - startTick;
              if (response instanceof Records records && records.result() == Result.OK) {
                lastProgressTick = cluster.getTick();
              }
              sendReads();
              queued.callback.accept(response);
            });
  }
}
