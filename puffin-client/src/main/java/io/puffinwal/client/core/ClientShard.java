package io.puffinwal.client.core;

import io.puffinwal.client.PuffinException;
import io.puffinwal.client.cluster.ClientSettings;
import io.puffinwal.client.cluster.ClusterView;
import io.puffinwal.client.cluster.LoopGate;
import io.puffinwal.client.reader.ReadService;
import io.puffinwal.client.writer.WriteService;
import io.puffinwal.protocol.runtime.EventLoop;
import io.puffinwal.protocol.runtime.Network;

/** The deterministic client of one event loop. Its methods may be called from any thread. */
record ClientShard(LoopGate gate, ClusterView cluster, ReadService reads, WriteService writes) {
  static ClientShard start(EventLoop loop, Network network, ClientSettings settings) {
    LoopGate gate = new LoopGate(loop);
    ClusterView cluster = new ClusterView(loop, network, settings);
    ReadService reads = new ReadService(cluster);
    WriteService writes = new WriteService(cluster, gate, reads);
    gate.tryExecute(cluster::start);
    return new ClientShard(gate, cluster, reads, writes);
  }

  /** Fails everything that is pending with {@code cause}, then runs {@code onClosed}. */
  void close(PuffinException cause, Runnable onClosed) {
    gate.close(
        () -> {
          try {
            writes.close(cause);
            reads.close(cause);
            cluster.close(cause);
          } finally {
            onClosed.run();
          }
        });
  }
}
