package io.puffinwal.server.admin;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.message.ListSegmentUsage;
import io.puffinwal.protocol.message.SegmentUsagePage;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.rpc.NodeChannel;
import io.puffinwal.runtime.rpc.NodePool;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The segments of every partition, each listed by one of its voters. Not thread-safe. */
final class UsageSample {
  private static final int MAX_CONCURRENT_PARTITION_COUNT = 64;

  /** One segment as {@code nodeId} reported it at {@code timeNanos}. */
  record Observation(
      SegmentUsagePage.Entry entry, String nodeId, long missingRecordCount, long timeNanos) {}

  private final ClusterState state;
  private final NodePool pool;
  private final EventLoop loop;
  private final String prefix;
  private final Consumer<UsageSample> callback;
  private final Map<QuorumLogId, Observation> observations = new LinkedHashMap<>();
  private final Map<Integer, Long> timeNanosByPartition = new HashMap<>();

  /** A voter that received a segment by repair does not know its writer. */
  private final Map<QuorumLogId, SegmentUsagePage.Entry> entriesWithWriter = new HashMap<>();

  private int startedCount;
  private int finishedCount;

  private UsageSample(
      ClusterState state,
      NodePool pool,
      EventLoop loop,
      String prefix,
      Consumer<UsageSample> callback) {
    this.state = state;
    this.pool = pool;
    this.loop = loop;
    this.prefix = prefix;
    this.callback = callback;
  }

  static void collect(
      ClusterState state,
      NodePool pool,
      EventLoop loop,
      String prefix,
      Consumer<UsageSample> callback) {
    UsageSample sample = new UsageSample(state, pool, loop, prefix, callback);
    for (int count = 0; count < MAX_CONCURRENT_PARTITION_COUNT; count++) {
      sample.startNextPartition();
    }
  }

  Map<QuorumLogId, Observation> getObservations() {
    return observations;
  }

  /** Returns a report of the segment of {@code entry} that names its writer, or else that entry. */
  SegmentUsagePage.Entry selectEntryWithWriter(SegmentUsagePage.Entry entry) {
    return entriesWithWriter.getOrDefault(entry.id(), entry);
  }

  /** Returns when {@code partition} was listed, or null if none of its voters answered. */
  @Nullable Long findTimeNanos(int partition) {
    return timeNanosByPartition.get(partition);
  }

  int countUnavailablePartitions() {
    return state.partitions().size() - timeNanosByPartition.size();
  }

  private void startNextPartition() {
    if (startedCount < state.partitions().size()) {
      loop.execute(new PartitionListing(startedCount++)::queryNextVoter);
    }
  }

  /**
   * Asks one voter after another until one lacks no record and all writers are known, and keeps the
   * most complete answer.
   */
  private final class PartitionListing {
    private final int partition;
    private final ArrayDeque<NodeChannel> voters = new ArrayDeque<>();
    private List<Observation> bestListing = List.of();
    private long minMissingCount = Long.MAX_VALUE;

    PartitionListing(int partition) {
      this.partition = partition;
      List<Member> members = new ArrayList<>(state.getMembership(partition).members());
      // Spreads the requests over the zones.
      Collections.rotate(members, partition);
      for (Member member : members) {
        if (member.isVoter()) {
          NodeChannel channel = pool.getChannel(member.nodeId(), TrafficClass.CONTROL);
          if (channel.isResponsive()) {
            voters.addFirst(channel);
          } else {
            voters.addLast(channel);
          }
        }
      }
    }

    void queryNextVoter() {
      if (!voters.isEmpty()
          && (minMissingCount > 0 || (voters.getFirst().isResponsive() && hasUnknownWriter()))) {
        requestPage(voters.removeFirst(), null, new ArrayList<>());
        return;
      }
      bestListing.forEach(observation -> observations.put(observation.entry.id(), observation));
      if (++finishedCount == state.partitions().size()) {
        callback.accept(UsageSample.this);
      }
      startNextPartition();
    }

    private boolean hasUnknownWriter() {
      return bestListing.stream()
          .map(Observation::entry)
          .anyMatch(entry -> entry.endIndex() > 0 && !entriesWithWriter.containsKey(entry.id()));
    }

    private void requestPage(
        NodeChannel channel, @Nullable QuorumLogId afterId, List<Observation> listing) {
      channel.request(
          new ListSegmentUsage(partition, prefix, afterId),
          AdminClient.STATE_TIMEOUT,
          response -> {
            if (response instanceof SegmentUsagePage page) {
              handlePage(channel, page, listing);
            } else {
              queryNextVoter();
            }
          });
    }

    private void handlePage(NodeChannel channel, SegmentUsagePage page, List<Observation> listing) {
      long timeNanos = loop.getNanoTime();
      for (SegmentUsagePage.Entry entry : page.entries()) {
        if (!entry.writerHost().isEmpty()) {
          entriesWithWriter.putIfAbsent(entry.id(), entry);
        }
        listing.add(
            new Observation(entry, channel.getNodeId(), page.missingRecordCount(), timeNanos));
      }
      if (page.resumeAfterId() != null) {
        requestPage(channel, page.resumeAfterId(), listing);
        return;
      }
      if (page.missingRecordCount() < minMissingCount) {
        minMissingCount = page.missingRecordCount();
        bestListing = listing;
        timeNanosByPartition.put(partition, timeNanos);
      }
      queryNextVoter();
    }
  }
}
