package io.puffinwal.client.internal.core;

import io.puffinwal.client.PuffinException;
import io.puffinwal.client.internal.cluster.ClientSettings;
import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.LogName;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;

/**
 * Assigns logs to shards, and starts a further shard only when the running ones serve many logs:
 * each shard has its own connections, so more shards mean smaller socket writes. Thread-safe.
 */
final class ShardPool {
  /**
   * The writers or streams per running shard at which a further shard starts. The first shard gets
   * that many first, so a greater number concentrates the load (journal/client-thread-count.md).
   */
  static final int LOGS_PER_SHARD = 1_000;

  private final List<ClientCore.Transport> transports;
  private final ClientSettings settings;
  private final List<ClientShard> shards = new CopyOnWriteArrayList<>();
  private final Function<ClientCore.Transport, ClientShard> shardFactory;
  private final int initialCount;
  private boolean isClosed;

  ShardPool(
      List<ClientCore.Transport> transports,
      int initialCount,
      ClientSettings settings,
      Function<ClientCore.Transport, ClientShard> shardFactory) {
    this.transports = transports;
    this.initialCount = initialCount;
    this.settings = settings;
    this.shardFactory = shardFactory;
  }

  /** Returns false if the pool was closed before its first use, and so has no shard. */
  synchronized boolean startInitialShards() {
    while (shards.size() < initialCount && canGrow()) {
      startShard();
    }
    return !shards.isEmpty();
  }

  /** Returns the running shards, in the order of their transports. */
  List<ClientShard> getShards() {
    return shards;
  }

  /** Closes the running shards and the unused transports. No further shard starts. */
  synchronized void closeShards(PuffinException cause) {
    isClosed = true;
    for (int index = 0; index < transports.size(); index++) {
      ClientCore.Transport transport = transports.get(index);
      if (index < shards.size()) {
        shards.get(index).close(cause, transport.onClosed());
      } else {
        transport.loop().execute(transport.onClosed());
      }
    }
  }

  /** Replaces the task that {@link #closeShards} queued, for a loop that has failed. */
  void abortShard(int index) {
    if (index < shards.size()) {
      shards.get(index).dispatcher().abortPendingCalls();
    }
    transports.get(index).onClosed().run();
  }

  /** Returns the shard with the fewest writers. */
  synchronized ClientShard selectWriterShard() {
    ClientShard selected = shards.get(0);
    for (ClientShard shard : shards) {
      selected = shard.countWriters() < selected.countWriters() ? shard : selected;
    }
    return selected.countWriters() >= LOGS_PER_SHARD && canGrow() ? startShard() : selected;
  }

  /** Uses the hash's high bits, because its low bits select the metadata log's partition. */
  synchronized ClientShard selectReaderShard(LogName name) {
    long streamCount = shards.stream().mapToLong(ClientShard::countStreams).sum();
    if (streamCount >= (long) LOGS_PER_SHARD * shards.size() && canGrow()) {
      startShard();
    }
    return shards.get(Math.floorMod(name.getStableHash() >>> 32, shards.size()));
  }

  private boolean canGrow() {
    return !isClosed && shards.size() < transports.size();
  }

  private ClientShard startShard() {
    ClientShard started = shardFactory.apply(transports.get(shards.size()));
    shards.add(started);
    long shareBytes = Math.max(Limits.MAX_TAIL_BYTES, settings.maxPendingBytes() / shards.size());
    shards.forEach(shard -> shard.writes().setMaxPendingBytes(shareBytes));
    return started;
  }
}
