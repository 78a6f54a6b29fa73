package io.puffinwal.client.internal.writer;

import io.puffinwal.client.internal.append.OpenSegment;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.quorum.LeaseGroup;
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
 *
 * <p>A segment is visited in its first round, which adds it to the {@link LeaseGroup}, and then
 * only if its bit is missing from a response.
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

    /** Follows the appender's close, and precedes the entry of a roll or a deletion. */
    void cancel() {
      if (segment != null) {
        segment.lease().changeGroup(LeaseGroup.NONE);
        segment = null;
        compactIfSparse();
      }
    }
  }

  private final ClusterView cluster;
  private final int partition;

  private SegmentSet set;
  private int cancelledCount;
  private @Nullable Round round;

  LeaseRenewer(ClusterView cluster, int partition) {
    this.cluster = cluster;
    this.partition = partition;
    set = new SegmentSet();
  }

  Registration addSegment(OpenSegment segment) {
    Registration registration = new Registration(segment);
    set.addRegistration(registration);
    return registration;
  }

  /** Starts to raise the leases of the previous tombstone generation to the current one. */
  void renewLeases() {
    if (round != null) {
      round.scope.end();
    }
    // A restore of the metadata store may return to generation 0, which has no predecessor.
    boolean isFirstGeneration = cluster.getState().tombstoneGeneration() == 0;
    round = set.registrations.isEmpty() || isFirstGeneration ? null : new Round();
    if (round != null) {
      round.start();
    }
  }

  /** An index is never used again, so a set is replaced once most of it is cancelled. */
  private void compactIfSparse() {
    if (++cancelledCount > set.registrations.size() / 2) {
      List<Registration> registrations = set.registrations;
      set = new SegmentSet();
      registrations.stream().filter(each -> each.segment != null).forEach(set::addRegistration);
      cancelledCount = 0;
    }
  }

  /** The segments that the voters know by their indexes. A cancelled one may still have its bit. */
  private final class SegmentSet {
    final long id = cluster.getLoop().getRandom().nextLong();
    final List<Registration> registrations = new ArrayList<>();
    final BitSet groupedIndexes = new BitSet();
    final BitSet ungroupedIndexes = new BitSet();
    LeaseGroup group = LeaseGroup.NONE;

    void addRegistration(Registration registration) {
      ungroupedIndexes.set(registrations.size());
      registrations.add(registration);
    }

    void changeGroup(int index, OpenSegment segment, boolean isGrouped) {
      segment.lease().changeGroup(isGrouped ? group : LeaseGroup.NONE);
      groupedIndexes.set(index, isGrouped);
      ungroupedIndexes.set(index, !isGrouped);
    }

    /** The members of the previous group keep its generation, which is never raised again. */
    void replaceGroup(long generation) {
      group = new LeaseGroup(generation);
      ungroupedIndexes.or(groupedIndexes);
      groupedIndexes.clear();
    }
  }

  private final class Round {
    /**
     * A refusal needs no handling, because a writer with an expired lease asks its metadata log.
     */
    private final Scope scope = new Scope(cause -> {});

    private final long generation = cluster.getState().tombstoneGeneration();
    private final SegmentSet members = set;

    /** The indexes that a quorum has reported as open to the round's first request. */
    private BitSet openIndexes = new BitSet();

    private int unansweredPageCount;
    private boolean areAllPagesSent;

    void start() {
      if (members.group.getConfirmedGeneration() != generation - 1) {
        members.replaceGroup(generation - 1);
      }
      requestOpenIndexes(
          List.of(),
          indexes -> {
            openIndexes = indexes;
            BitSet missingIndexes = (BitSet) members.groupedIndexes.clone();
            missingIndexes.andNot(openIndexes);
            renewPage(missingIndexes, 0, this::renewGroup);
          });
    }

    private void renewGroup() {
      members.group.confirm(generation);
      renewPage(members.ungroupedIndexes, 0, () -> {});
    }

    /**
     * Renews the leases of {@code indexes} one by one, and then runs {@code onDone}. A page does
     * not wait for its predecessor's response: under overload the round would outlast the leases,
     * and each would then add a request to its metadata log.
     */
    private void renewPage(BitSet indexes, int startIndex, Runnable onDone) {
      if (scope.isEnded()) {
        return;
      }
      List<RenewLeases.Addition> additions = new ArrayList<>();
      int index = indexes.nextSetBit(startIndex);
      for (int count = 0; index >= 0 && count < PAGE_SEGMENT_COUNT; count++) {
        OpenSegment segment = members.registrations.get(index).segment;
        if (segment != null && isRenewable(segment) && !openIndexes.get(index)) {
          additions.add(new RenewLeases.Addition(index, segment.id()));
        } else {
          renewLease(index, openIndexes);
        }
        index = indexes.nextSetBit(index + 1);
      }
      int nextIndex = index;
      areAllPagesSent = nextIndex < 0;
      if (!areAllPagesSent) {
        cluster.getLoop().schedule(PAGE_DELAY_NANOS, () -> renewPage(indexes, nextIndex, onDone));
      }
      unansweredPageCount++;
      Consumer<BitSet> finishPage =
          newIndexes -> {
            additions.forEach(addition -> renewLease(addition.index(), newIndexes));
            if (--unansweredPageCount == 0 && areAllPagesSent) {
              onDone.run();
            }
          };
      if (additions.isEmpty()) {
        finishPage.accept(openIndexes);
      } else {
        requestOpenIndexes(additions, finishPage);
      }
    }

    private void renewLease(int index, BitSet reportedIndexes) {
      OpenSegment segment = members.registrations.get(index).segment;
      if (segment == null) {
        members.groupedIndexes.clear(index);
        members.ungroupedIndexes.clear(index);
      } else if (isRenewable(segment) && reportedIndexes.get(index)) {
        segment.lease().confirm(generation);
        members.changeGroup(index, segment, /* isGrouped= */ true);
      } else {
        members.changeGroup(index, segment, /* isGrouped= */ false);
        segment.lease().renew();
      }
    }

    /** The nodes may have forgotten the tombstone of a segment with an older lease. */
    private boolean isRenewable(OpenSegment segment) {
      return segment.lease().getConfirmedTombstoneGeneration() == generation - 1;
    }

    /** Passes the indexes that a quorum reports as open to {@code onIndexes}. */
    private void requestOpenIndexes(
        List<RenewLeases.Addition> additions, Consumer<BitSet> onIndexes) {
      RenewLeases request = new RenewLeases(partition, members.id, generation - 1, additions);
      new QuorumCall<>(cluster, scope, partition, OpenSegments.class) {
        @Override
        protected Message createRequest(int zoneIndex) {
          return request;
        }

        @Override
        protected void evaluateVotes(List<Vote<OpenSegments>> votes) {
          if (votes.size() >= route.getQuorumSize()) {
            finish();
            BitSet indexes = BitSet.valueOf(votes.get(0).response().bitmap());
            votes.forEach(vote -> indexes.and(BitSet.valueOf(vote.response().bitmap())));
            onIndexes.accept(indexes);
          }
        }
      }.start();
    }
  }
}
