package io.puffinwal.client.internal.core;

import io.puffinwal.client.PuffinException;
import io.puffinwal.client.internal.cluster.ClientSettings;
import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.LogName;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Assigns logs to shards, and starts a further shard only when the running ones serve many logs:
 * each shard has its own connections, so more shards mean smaller socket writes. Thread-safe.
 */
final class ShardPool {
  /** The writers or streams per running shard at which a further shard starts. */
  static final int LOGS_PER_SHARD = 2_000;

  private final List<ClientCore.Transport> transports;
  private final ClientSettings settings;
  private final List<ClientShard> shards = new CopyOnWriteArrayList<>();

  /** All shards use one cluster: the configured one, or else the first that any shard reaches. */
  private final AtomicReference<UUID> clusterId;

  private boolean isClosed;

  ShardPool(List<ClientCore.Transport> transports, int initialCount, ClientSettings settings) {
    this.transports = transports;
    this.settings = settings;
    clusterId = new AtomicReference<>(settings.clusterId());
    for (int count = 0; count < initialCount; count++) {
      startShard();
    }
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
      shards.get(index).gate().abortPendingCalls();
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
    ClientCore.Transport transport = transports.get(shards.size());
    ClientShard started =
        ClientShard.start(transport.loop(), transport.network(), settings, clusterId);
    shards.add(started);
    long shareBytes = Math.max(Limits.MAX_TAIL_BYTES, settings.maxPendingBytes() / shards.size());
    shards.forEach(shard -> shard.writes().setMaxPendingBytes(shareBytes));
    return started;
  }
}
