package io.puffinwal.client.internal.writer;

import io.puffinwal.client.internal.cluster.OperationQueue;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.quorum.TombstoneGenerationLease;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Asks a quorum of the metadata log whether it has promised a later epoch. At most one query is in
 * flight, and the calls made meanwhile share the next one. Not thread-safe.
 *
 * <p>Invariant: a call is answered only by a query that was sent after the call started. An earlier
 * query may hold votes that precede a successor's seal.
 */
final class OwnershipVerifier {
  private final Scope writerScope;
  private final OperationQueue queries;
  private final TombstoneGenerationLease lease;
  private final Map<Scope, Runnable> waitingCalls = new LinkedHashMap<>();
  private boolean isQuerying;

  OwnershipVerifier(Scope writerScope, OperationQueue queries, TombstoneGenerationLease lease) {
    this.writerScope = writerScope;
    this.queries = queries;
    this.lease = lease;
  }

  /** Runs {@code onVerified}, or fails the writer's scope if the writer is fenced. */
  void verifyOwnership(Scope operation, Runnable onVerified) {
    waitingCalls.put(operation, onVerified);
    operation.addEndListener(() -> waitingCalls.remove(operation));
    submitQuery();
  }

  private void submitQuery() {
    if (!isQuerying && !waitingCalls.isEmpty()) {
      isQuerying = true;
      Scope query = writerScope.createChild();
      queries.runOrSubmit(query, () -> sendQuery(query));
    }
  }

  private void sendQuery(Scope query) {
    List<Runnable> callbacks = List.copyOf(waitingCalls.values());
    waitingCalls.clear();
    lease.verifyEpoch(
        query,
        () -> {
          query.end();
          isQuerying = false;
          submitQuery();
          callbacks.forEach(Runnable::run);
        });
  }
}
