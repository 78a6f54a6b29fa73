package io.puffinwal.client.internal.writer;

import io.puffinwal.client.internal.append.OpenSegment;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.quorum.QuorumCall;
import io.puffinwal.client.internal.quorum.Vote;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.OpenSegments;
import io.puffinwal.protocol.message.RenewLeases;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * R15: renews the leases of one event loop's open segments in one partition, with one request per
 * tombstone generation. Only a segment that its quorum does not report as open asks its metadata
 * log, where a fenced writer learns that. Not thread-safe.
 */
final class LeaseRenewer {
  /** Bounds the work of one task, and of one request that adds segments. */
  private static final int PAGE_SEGMENT_COUNT = 64;

  /** Leaves the event loops to the appends, and still renews 200,000 leases within a generation. */
  private static final long PAGE_DELAY_NANOS = 5_000_000;

  /** One segment's membership in the set. */
  final class Registration {
    private @Nullable OpenSegment segment;

    private Registration(OpenSegment segment) {
      this.segment = segment;
    }

    /** Must precede the log's next segment, whose lease this one's quorum cannot renew. */
    void cancel() {
      if (segment != null) {
        segment = null;
        compactIfSparse();
      }
    }
  }

  private final ClusterView cluster;
  private final int partition;

  /** By index in the set {@link #setId}. Replaced together with it. */
  private List<Registration> registrations = new ArrayList<>();

  private long setId;
  private int cancelledCount;
  private @Nullable Round round;

  LeaseRenewer(ClusterView cluster, int partition) {
    this.cluster = cluster;
    this.partition = partition;
    setId = cluster.getLoop().getRandom().nextLong();
  }

  Registration addSegment(OpenSegment segment) {
    Registration registration = new Registration(segment);
    registrations.add(registration);
    return registration;
  }

  /** Starts to raise the leases of the previous tombstone generation to the current one. */
  void renewLeases() {
    if (round != null) {
      round.scope.end();
    }
    // A restore of the metadata store may return to generation 0, which has no predecessor.
    boolean isFirstGeneration = cluster.getState().tombstoneGeneration() == 0;
    round = registrations.isEmpty() || isFirstGeneration ? null : new Round();
    if (round != null) {
      round.start();
    }
  }

  /** An index is never used again, so a set is replaced once most of it is cancelled. */
  private void compactIfSparse() {
    if (++cancelledCount > registrations.size() / 2) {
      registrations = new ArrayList<>(registrations);
      registrations.removeIf(registration -> registration.segment == null);
      setId = cluster.getLoop().getRandom().nextLong();
      cancelledCount = 0;
    }
  }

  private final class Round {
    /** A refusal needs no handling, because a lease that expires asks its metadata log. */
    private final Scope scope = new Scope(cause -> {});

    private final long generation = cluster.getState().tombstoneGeneration();
    private final List<Registration> members = registrations;
    private final long roundSetId = setId;

    void start() {
      requestOpenIndexes(List.of(), openIndexes -> renewPage(0, openIndexes));
    }

    private void renewPage(int startIndex, BitSet openIndexes) {
      if (scope.isEnded()) {
        return;
      }
      int endIndex = Math.min(members.size(), startIndex + PAGE_SEGMENT_COUNT);
      List<RenewLeases.Addition> additions = new ArrayList<>();
      for (int index = startIndex; index < endIndex; index++) {
        OpenSegment segment = findRenewableSegment(index);
        if (segment != null && openIndexes.get(index)) {
          segment.lease().confirm(generation);
        } else if (segment != null) {
          additions.add(new RenewLeases.Addition(index, segment.id()));
        }
      }
      if (additions.isEmpty()) {
        schedulePage(endIndex, openIndexes);
        return;
      }
      requestOpenIndexes(
          additions,
          newIndexes -> {
            additions.forEach(addition -> renewAddedSegment(addition.index(), newIndexes));
            schedulePage(endIndex, newIndexes);
          });
    }

    private void schedulePage(int startIndex, BitSet openIndexes) {
      if (startIndex < members.size()) {
        cluster.getLoop().schedule(PAGE_DELAY_NANOS, () -> renewPage(startIndex, openIndexes));
      }
    }

    private void renewAddedSegment(int index, BitSet openIndexes) {
      OpenSegment segment = findRenewableSegment(index);
      if (segment != null && openIndexes.get(index)) {
        segment.lease().confirm(generation);
      } else if (segment != null) {
        segment.lease().renew();
      }
    }

    /** The nodes may have forgotten the tombstone of a segment with an older lease. */
    private @Nullable OpenSegment findRenewableSegment(int index) {
      OpenSegment segment = members.get(index).segment;
      return segment != null && segment.lease().getConfirmedTombstoneGeneration() == generation - 1
          ? segment
          : null;
    }

    /** Passes the indexes that a quorum reports as open to {@code onIndexes}. */
    private void requestOpenIndexes(
        List<RenewLeases.Addition> additions, Consumer<BitSet> onIndexes) {
      RenewLeases request = new RenewLeases(partition, roundSetId, generation - 1, additions);
      new QuorumCall<>(cluster, scope, partition, OpenSegments.class) {
        @Override
        protected Message createRequest(int zoneIndex) {
          return request;
        }

        @Override
        protected void evaluateVotes(List<Vote<OpenSegments>> votes) {
          if (votes.size() >= route.getQuorumSize()) {
            finish();
            BitSet openIndexes = BitSet.valueOf(votes.get(0).response().bitmap());
            votes.forEach(vote -> openIndexes.and(BitSet.valueOf(vote.response().bitmap())));
            onIndexes.accept(openIndexes);
          }
        }
      }.start();
    }
  }
}
