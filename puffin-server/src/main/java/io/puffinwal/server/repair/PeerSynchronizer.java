package io.puffinwal.server.repair;

import io.puffinwal.protocol.message.CompareDigests;
import io.puffinwal.protocol.message.CompareDigestsResponse;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.ReplicaSummary;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.Synchronize;
import io.puffinwal.protocol.message.SynchronizeResponse;
import io.puffinwal.runtime.AsyncSemaphore;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Compares all partitions that this node shares with one peer, in common messages, and sends it the
 * states of the buckets that keep differing. A slow peer delays no other. Not thread-safe.
 */
final class PeerSynchronizer {
  private static final int MAX_PAGE_BUCKET_COUNT = 4096;
  static final int MAX_PAGE_REPLICA_COUNT = 128;

  /** One scheduling group gets half of a semaphore, so four pages of states are in flight. */
  private static final int PAGE_PERMIT_COUNT = 8;

  private final NodeContext context;
  private final VoterRequests voterRequests;
  private final String nodeId;
  private final LongSupplier round;
  private final Consumer<Partition> onProgress;
  private final AsyncSemaphore.Requester pageRequester;
  private final Set<VoterComparison> comparisons = new LinkedHashSet<>();
  private final Set<VoterComparison> sendingComparisons = new HashSet<>();
  private final ByteBuffer scratch =
      ByteBuffer.allocate(MAX_PAGE_BUCKET_COUNT * CompareDigests.Section.ENTRY_BYTES);
  private boolean isComparing;
  private long nextPassRound;

  /** {@code onProgress} receives each partition whose synchronization status may have changed. */
  PeerSynchronizer(
      NodeContext context,
      VoterRequests voterRequests,
      String nodeId,
      LongSupplier round,
      Consumer<Partition> onProgress) {
    this.context = context;
    this.voterRequests = voterRequests;
    this.nodeId = nodeId;
    this.round = round;
    this.onProgress = onProgress;
    pageRequester = new AsyncSemaphore(context.loop(), PAGE_PERMIT_COUNT).createRequester();
  }

  /** Returns the modifiable set of the shared partitions. */
  Set<VoterComparison> getComparisons() {
    return comparisons;
  }

  /**
   * Does nothing while the previous pass is running, and for one round per two of its pages. That
   * bounds the cost per round, however many logs change.
   */
  void startPass() {
    if (!voterRequests.isDirectlyReachable(nodeId)) {
      // Writers may not reach the voter either, so health fails even while a forwarder answers.
      for (VoterComparison comparison : comparisons) {
        comparison.markSuspect(round.getAsLong());
        onProgress.accept(comparison.getPartition());
      }
      if (!voterRequests.isForwarded(nodeId)) {
        voterRequests.recordUnsentRequest(nodeId, MessageType.COMPARE_DIGESTS);
        return;
      }
    }
    if (!isComparing && round.getAsLong() >= nextPassRound) {
      isComparing = true;
      new Pass().startComparisons();
    }
  }

  private void queueStates(VoterComparison comparison) {
    if (!comparison.getQueuedMismatches().isEmpty() && sendingComparisons.add(comparison)) {
      pageRequester.acquirePermit(
          SchedulingGroup.MAINTENANCE,
          1,
          new RequestScope(),
          permit -> new Delivery(comparison, permit).sendPage());
    }
  }

  /** One comparison of all unverified buckets, one message at a time. */
  private final class Pass {
    private final long startRound = round.getAsLong();
    private final List<VoterComparison> passComparisons = List.copyOf(comparisons);
    private int nextIndex;
    private int pageCount;
    private int pageBytes;

    void startComparisons() {
      context
          .loop()
          .visitInSlices(
              SchedulingGroup.MAINTENANCE,
              passComparisons,
              this::startComparison,
              this::collectDigests);
    }

    private void startComparison(VoterComparison comparison) {
      // A replaced comparison must not consume the flags of its successor, here or later.
      if (comparison.isCurrent()) {
        comparison.startPass();
        queueStates(comparison);
      }
    }

    private void collectDigests() {
      List<VoterComparison> senders = new ArrayList<>();
      List<CompareDigests.Section> sections = new ArrayList<>();
      pageBytes = 0;
      context
          .loop()
          .runInSlices(
              SchedulingGroup.MAINTENANCE,
              () -> addNextSection(senders, sections),
              () -> sendDigests(senders, sections));
    }

    /** Returns false if the page is full or no comparison is left. */
    private boolean addNextSection(
        List<VoterComparison> senders, List<CompareDigests.Section> sections) {
      if (nextIndex == passComparisons.size() || pageBytes >= scratch.capacity()) {
        return false;
      }
      VoterComparison comparison = passComparisons.get(nextIndex);
      if (!comparison.hasNextSection() || !comparison.isCurrent()) {
        nextIndex++;
        return true;
      }
      CompareDigests.Section section = comparison.takeSection(MAX_PAGE_BUCKET_COUNT, scratch);
      if (section.digests().length > 0) {
        senders.add(comparison);
        sections.add(section);
        pageBytes += section.digests().length;
      }
      return true;
    }

    private void sendDigests(List<VoterComparison> senders, List<CompareDigests.Section> sections) {
      if (sections.isEmpty()) {
        finishPass();
      } else {
        pageCount++;
        voterRequests.sendRequest(
            nodeId,
            new CompareDigests(sections),
            response -> handleResponse(senders, sections, response, 0));
      }
    }

    /** Yields between sections, because after an outage each may capture thousands of states. */
    private void handleResponse(
        List<VoterComparison> senders,
        List<CompareDigests.Section> sections,
        Message message,
        int startIndex) {
      List<CompareDigestsResponse.Section> answers =
          message instanceof CompareDigestsResponse response ? response.sections() : List.of();
      for (int index = startIndex; index < senders.size(); index++) {
        VoterComparison comparison = senders.get(index);
        comparison.handleSection(
            sections.get(index),
            index < answers.size() ? answers.get(index) : null,
            round.getAsLong());
        queueStates(comparison);
        int endIndex = index + 1;
        if (endIndex < senders.size() && context.loop().shouldYield()) {
          context
              .loop()
              .executeInGroup(
                  SchedulingGroup.MAINTENANCE,
                  () -> handleResponse(senders, sections, message, endIndex));
          return;
        }
      }
      collectDigests();
    }

    private void finishPass() {
      nextPassRound = startRound + pageCount / 2;
      context
          .loop()
          .visitInSlices(
              SchedulingGroup.MAINTENANCE,
              passComparisons,
              this::finishComparison,
              () -> isComparing = false);
    }

    private void finishComparison(VoterComparison comparison) {
      comparison.finishPass(startRound);
      onProgress.accept(comparison.getPartition());
    }
  }

  /** The states of some buckets of one partition. Only large entries need several messages. */
  private final class Delivery {
    private final VoterComparison comparison;
    private final AsyncSemaphore.Permit permit;
    private final List<VoterComparison.Mismatch> mismatches = new ArrayList<>();

    /** Segments come first, so that they are sent before any of them can be deleted. */
    private final ArrayDeque<ReplicaSummary> summaries = new ArrayDeque<>();

    private boolean hasRefusal;

    Delivery(VoterComparison comparison, AsyncSemaphore.Permit permit) {
      this.comparison = comparison;
      this.permit = permit;
      Queue<VoterComparison.Mismatch> queue = comparison.getQueuedMismatches();
      while (!queue.isEmpty() && summaries.size() < MAX_PAGE_REPLICA_COUNT) {
        mismatches.add(queue.remove());
        for (ReplicaSummary summary : mismatches.getLast().listSummaries()) {
          if (summary.id().isMetadataLog()) {
            summaries.addLast(summary);
          } else {
            summaries.addFirst(summary);
          }
        }
      }
    }

    void sendPage() {
      // R20: a node that has stopped voting passes on no state.
      if (!comparison.isCurrent()) {
        finishDelivery();
        return;
      }
      List<ReplicaSummary> page = new ArrayList<>();
      for (int entryBytes = 0;
          !summaries.isEmpty() && entryBytes < Partition.MAX_PAGE_ENTRY_BYTES; ) {
        page.add(summaries.removeFirst());
        entryBytes += page.getLast().state().getVariableSizeBytes();
      }
      int partition = comparison.getPartition().getIndex();
      voterRequests.sendRequest(
          nodeId,
          new Synchronize(partition, context.table().getTombstoneGeneration(), page),
          this::handleResponse);
    }

    private void handleResponse(Message message) {
      if (message instanceof SynchronizeResponse response
          && response.isApplied()
          && comparison.isCurrent()) {
        hasRefusal |= response.result() == Result.FULL;
        response.deletedIds().forEach(context.table()::deleteIfPresent);
        if (!summaries.isEmpty()) {
          sendPage();
          return;
        }
      }
      comparison.handleDelivery(mismatches, message, hasRefusal, round.getAsLong());
      onProgress.accept(comparison.getPartition());
      finishDelivery();
      queueStates(comparison);
    }

    private void finishDelivery() {
      permit.release();
      sendingComparisons.remove(comparison);
    }
  }
}
