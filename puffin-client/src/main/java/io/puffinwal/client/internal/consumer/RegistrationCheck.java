package io.puffinwal.client.internal.consumer;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.protocol.cluster.ConsumerRegistration;
import java.util.ArrayList;
import java.util.List;

/**
 * R26: asks the voters whether a running consumer is still registered, and fails it if a quorum
 * lacks it. The client's own state proves neither, because it may be stale or come from a restored
 * metadata store. Concurrent confirmations share their requests. Not thread-safe.
 */
final class RegistrationCheck {
  private final ClusterView cluster;
  private final Scope scope;
  private final ConsumerRegistration consumer;
  private final List<Runnable> waiters = new ArrayList<>();
  private long minStateVersion;
  private boolean isConfirming;

  RegistrationCheck(ClusterView cluster, Scope scope, ConsumerRegistration consumer) {
    this.cluster = cluster;
    this.scope = scope;
    this.consumer = consumer;
  }

  /**
   * Runs {@code onRegistered} once a quorum of every partition has answered, after this call, that
   * it has the registration in a state of at least {@code stateVersion}.
   */
  void confirmRegistration(long stateVersion, Runnable onRegistered) {
    minStateVersion = Math.max(minStateVersion, stateVersion);
    waiters.add(onRegistered);
    startRound();
  }

  /** Runs {@code onRegistered} at once if the client's state has the consumer. */
  void confirmIfUnlisted(Runnable onRegistered) {
    if (cluster.getState().consumers().findById(consumer.getId()) == null) {
      confirmRegistration(cluster.getState().version(), onRegistered);
    } else {
      onRegistered.run();
    }
  }

  private void startRound() {
    if (isConfirming || waiters.isEmpty()) {
      return;
    }
    isConfirming = true;
    List<Runnable> roundWaiters = List.copyOf(waiters);
    waiters.clear();
    CursorCall.askEveryPartition(
        cluster,
        scope,
        consumer,
        minStateVersion,
        () -> {
          isConfirming = false;
          roundWaiters.forEach(Runnable::run);
          startRound();
        });
  }
}
