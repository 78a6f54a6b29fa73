package io.puffinwal.client.internal.core;

import io.puffinwal.client.PuffinException;
import io.puffinwal.protocol.LogName;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;

/** Assigns logs to a fixed number of shards, which start at the pool's first use. Thread-safe. */
final class ShardPool {
  private final List<ClientCore.Transport> transports;
  private final List<ClientShard> shards = new CopyOnWriteArrayList<>();
  private final Function<ClientCore.Transport, ClientShard> shardFactory;
  private boolean isClosed;

  ShardPool(
      List<ClientCore.Transport> transports,
      Function<ClientCore.Transport, ClientShard> shardFactory) {
    this.transports = transports;
    this.shardFactory = shardFactory;
  }

  /** Returns false if the pool was closed before its first use, and so has no shard. */
  synchronized boolean startShards() {
    while (!isClosed && shards.size() < transports.size()) {
      shards.add(shardFactory.apply(transports.get(shards.size())));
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
    return selected;
  }

  /** Uses the hash's high bits, because its low bits select the metadata log's partition. */
  ClientShard selectReaderShard(LogName name) {
    return shards.get(Math.floorMod(name.getStableHash() >>> 32, shards.size()));
  }
}
