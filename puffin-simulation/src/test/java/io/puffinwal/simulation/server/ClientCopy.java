package io.puffinwal.simulation.server;

import io.netty.buffer.ByteBuf;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.PuffinClientBuilder;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.Connection;
import io.puffinwal.runtime.ConnectionListener;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.Network;
import io.puffinwal.simulation.runtime.RandomSource;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A production client, or a memory snapshot of it. Until {@link #takeSnapshot}, a snapshot has the
 * original's random numbers, clock and received messages, and what it sends is discarded. Given the
 * same calls, it therefore has the same state.
 */
final class ClientCopy implements EventLoop, Network {
  final SimulatedProcess process;
  final PuffinClient client;
  private final ScriptedCluster cluster;
  private final SimulatedProcess clockProcess;
  private final List<ClientCopy> snapshots = new ArrayList<>();
  private final List<DiscardingConnection> copiedConnections = new ArrayList<>();
  private RandomSource random;
  private boolean usesNetwork;
  private int connectionCount;

  private ClientCopy(
      ScriptedCluster cluster,
      String hostName,
      long seed,
      PuffinClientBuilder builder,
      @Nullable ClientCopy original) {
    this.cluster = cluster;
    process = cluster.createProcess(hostName);
    clockProcess = original == null ? process : original.process;
    random = new RandomSource(seed);
    usesNetwork = original == null;
    client = builder.build(this, this);
  }

  /** Returns the original on host "copy0", then its snapshots on "copy1" and so on. */
  static List<ClientCopy> startCopies(
      ScriptedCluster cluster, long seed, int snapshotCount, PuffinClientBuilder builder) {
    ClientCopy original = new ClientCopy(cluster, "copy0", seed, builder, null);
    List<ClientCopy> copies = new ArrayList<>(List.of(original));
    for (int number = 1; number <= snapshotCount; number++) {
      copies.add(new ClientCopy(cluster, "copy" + number, seed, builder, original));
    }
    original.snapshots.addAll(copies.subList(1, copies.size()));
    return copies;
  }

  /** Freezes all snapshots of this original. */
  void takeSnapshot() {
    snapshots.forEach(snapshot -> snapshot.process.pause());
    snapshots.clear();
  }

  /** Runs this snapshot. Its old connections are reset, or else they stay silent. */
  void restoreSnapshot(long seed, boolean areConnectionsReset) {
    random = new RandomSource(seed);
    usesNetwork = true;
    process.resume();
    if (areConnectionsReset) {
      resetCopiedConnections(_ -> true);
    }
  }

  /** Resets this snapshot's old connections to the selected addresses. */
  void resetCopiedConnections(Predicate<String> addressFilter) {
    copiedConnections.stream()
        .filter(connection -> addressFilter.test(connection.address))
        .forEach(
            connection -> connection.notifyListener(listener -> listener.handleClose("reset")));
  }

  /** Makes the renewal of this snapshot's old connections due. */
  void expireCopiedConnections() {
    copiedConnections.forEach(connection -> connection.expiryMillis = getWallClockMillis());
  }

  @Override
  public Connection connect(
      String address, TrafficClass trafficClass, ConnectionListener listener) {
    if (!usesNetwork) {
      copiedConnections.add(new DiscardingConnection(address, listener));
      return copiedConnections.getLast();
    }
    int connectionIndex = connectionCount++;
    Consumer<Consumer<ConnectionListener>> notifyListeners =
        event -> {
          event.accept(listener);
          snapshots.forEach(
              snapshot -> snapshot.copiedConnections.get(connectionIndex).notifyListener(event));
        };
    return cluster
        .createNetwork(process)
        .connect(
            address,
            trafficClass,
            new ConnectionListener() {
              @Override
              public void handleMessage(long requestId, Message message) {
                notifyListeners.accept(receiver -> receiver.handleMessage(requestId, message));
              }

              @Override
              public void handleClose(String cause) {
                notifyListeners.accept(receiver -> receiver.handleClose(cause));
              }
            });
  }

  @Override
  public void execute(Runnable task) {
    process.execute(task);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    return process.schedule(delayNanos, task);
  }

  @Override
  public long getNanoTime() {
    return clockProcess.getNanoTime();
  }

  @Override
  public Instant getWallClockTime() {
    return clockProcess.getWallClockTime();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  private static final class DiscardingConnection implements Connection {
    private final String address;
    private final ConnectionListener listener;
    private long expiryMillis = NO_EXPIRY;
    private boolean isClosed;

    DiscardingConnection(String address, ConnectionListener listener) {
      this.address = address;
      this.listener = listener;
    }

    void notifyListener(Consumer<ConnectionListener> event) {
      if (!isClosed) {
        event.accept(listener);
      }
    }

    @Override
    public void send(long requestId, Message message) {}

    @Override
    public void sendFrames(ByteBuf frames) {}

    @Override
    public long getQueuedBytes() {
      return 0;
    }

    @Override
    public void setReadEnabled(boolean isEnabled) {}

    @Override
    public @Nullable String getPrincipal() {
      return null;
    }

    @Override
    public long getExpiryMillis() {
      return expiryMillis;
    }

    @Override
    public String getRemoteHost() {
      return "";
    }

    @Override
    public void close() {
      isClosed = true;
    }
  }
}
