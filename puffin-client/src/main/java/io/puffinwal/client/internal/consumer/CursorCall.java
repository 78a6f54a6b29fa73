package io.puffinwal.client.internal.consumer;

import io.puffinwal.client.ConsumerExpiredException;
import io.puffinwal.client.ConsumerNotFoundException;
import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.quorum.QuorumCall;
import io.puffinwal.client.internal.quorum.Vote;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.ConsumerRegistration;
import io.puffinwal.protocol.cluster.ConsumerRegistry;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.StoreCursors;
import io.puffinwal.protocol.message.StoreCursorsResponse;
import io.puffinwal.runtime.rpc.CallChannel;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends a {@link StoreCursors} until a quorum has accepted it. The client's own cluster state is
 * then at least as recent as each of theirs. Fails its scope if a quorum lacks the consumer, which
 * proves a drop, because the open reached a quorum of every partition. Not thread-safe.
 */
final class CursorCall extends QuorumCall<StoreCursorsResponse> {
  private final @Nullable ConsumerRegistration consumer;
  private final StoreCursors request;
  private final long minStateVersion;
  private final Runnable onQuorum;
  private int refusingZones;
  private boolean acceptsPartialRegistry;
  private @Nullable CursorBatcher batcher;

  /** A voter accepts only once it holds {@code minStateVersion}. */
  CursorCall(
      ClusterView cluster,
      Scope scope,
      int partition,
      @Nullable ConsumerRegistration consumer,
      List<StoreCursors.Cursor> cursors,
      long minStateVersion,
      Runnable onQuorum) {
    super(cluster, scope, partition, StoreCursorsResponse.class);
    this.consumer = consumer;
    this.minStateVersion = minStateVersion;
    this.onQuorum = onQuorum;
    request = new StoreCursors(partition, consumer == null ? 0 : consumer.getId(), cursors);
  }

  /**
   * R26: runs {@code onCurrent} once the client's registry reflects every open and drop that
   * returned before this call. Any one partition suffices for that.
   */
  static void refreshRegistry(ClusterView cluster, Scope scope, int partition, Runnable onCurrent) {
    new CursorCall(cluster, scope, partition, null, List.of(), 0, onCurrent).start();
  }

  /**
   * R26: runs {@code onAccepted} once a quorum of every partition holds {@code stateVersion}, and
   * {@code consumer} unless it is null. No drop has then released a record before this call.
   */
  static void askEveryPartition(
      ClusterView cluster,
      Scope scope,
      @Nullable ConsumerRegistration consumer,
      long stateVersion,
      Runnable onAccepted) {
    askEveryPartition(cluster, scope, consumer, stateVersion, false, onAccepted);
  }

  /** A drop passes {@code acceptsPartialRegistry}, because it makes room for the migration. */
  static void askEveryPartition(
      ClusterView cluster,
      Scope scope,
      @Nullable ConsumerRegistration consumer,
      long stateVersion,
      boolean acceptsPartialRegistry,
      Runnable onAccepted) {
    int partitionCount = cluster.getState().partitions().size();
    var countdown = new Countdown(partitionCount, onAccepted);
    for (int partition = 0; partition < partitionCount; partition++) {
      var call =
          new CursorCall(
              cluster, scope, partition, consumer, List.of(), stateVersion, countdown::finishStep);
      call.acceptsPartialRegistry = acceptsPartialRegistry;
      call.start();
    }
  }

  /** Returns the failure of a request that needs all consumers, while only some are migrated. */
  static RequestRefusedException createOverflowFailure(ConsumerRegistry registry) {
    return new RequestRefusedException(
        "The consumers of version 0.2 do not fit in the cluster state: migratedCount=%d. Drop obsolete ones. A drop that fails with this message succeeds after others have made room."
            .formatted(registry.registrations().size()));
  }

  /** Returns why the consumer {@code name} has no cursors in {@code registry}. */
  static ConsumerNotFoundException createRemovalFailure(ConsumerRegistry registry, String name) {
    return registry.listExpired(name).isEmpty()
        ? new ConsumerNotFoundException(name)
        : new ConsumerExpiredException(name);
  }

  @Override
  protected Message createRequest(int zoneIndex) {
    return request;
  }

  /** Like {@link #start}, and shares the requests with the other calls of {@code newBatcher}. */
  void startInBatch(CursorBatcher newBatcher) {
    batcher = newBatcher;
    start();
  }

  @Override
  protected void transmitRequest(
      CallChannel channel, Message message, Duration timeout, Consumer<Message> callback) {
    if (batcher == null) {
      super.transmitRequest(channel, message, timeout, callback);
    } else {
      batcher.sendRequest(channel, request, timeout, callback);
    }
  }

  @Override
  protected void evaluateVotes(List<Vote<StoreCursorsResponse>> votes) {
    refusingZones = 0;
    for (Vote<StoreCursorsResponse> vote : votes) {
      refusingZones |= isAccepted(vote) ? 0 : 1 << vote.zoneIndex();
    }
    ClusterState state = cluster.getState();
    Predicate<Vote<StoreCursorsResponse>> isKnownState =
        vote -> vote.response().stateVersion() <= state.version();
    ConsumerRegistry registry = state.consumers();
    if (registry.isMigrated()
        ? registry.hasUnmigratedCursors() && !acceptsPartialRegistry
        : registry.registrations().isEmpty()) {
      scope.recordProblem(
          "the nodes are migrating the consumers of an earlier release, which needs ZooKeeper and a quorum of every partition");
    } else if (isQuorum(votes, isKnownState.and(this::isAccepted))) {
      finish();
      if (registry.isMigrated() || acceptsPartialRegistry) {
        onQuorum.run();
      } else {
        scope.fail(createOverflowFailure(registry));
      }
    } else if (consumer != null
        && isQuorum(votes, isKnownState.and(vote -> vote.result() == Result.DELETED))) {
      scope.fail(createRemovalFailure(registry, consumer.name().name()));
    }
  }

  @Override
  protected boolean handleDelay() {
    cluster.suspectStaleState();
    repeatRequests(refusingZones & route.getResponsiveZones());
    return true;
  }

  private boolean isAccepted(Vote<StoreCursorsResponse> vote) {
    return vote.result() == Result.OK && vote.response().stateVersion() >= minStateVersion;
  }
}
