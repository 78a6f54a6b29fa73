package io.puffinwal.server.replica;

import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RangeCollector;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.message.ProbeNode;
import io.puffinwal.protocol.message.Read;
import io.puffinwal.protocol.message.Records;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.AsyncSemaphore;
import io.puffinwal.runtime.AsyncSemaphore.Permit;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.runtime.rpc.NodeChannel;
import io.puffinwal.runtime.rpc.NodePool;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;

/**
 * Reads uncommitted tails from other nodes, for all joins, markers and relays of this node. An
 * index of a segment never has two different records, so any node's copy with the right checksum
 * serves. Not thread-safe.
 *
 * <p>A tail's size is unknown until its first response arrives. That response is kept only if the
 * memory for the whole tail is available, and is otherwise read again once it is. The memory is
 * released when the stored records are durable.
 */
public final class TailReader {
  /**
   * A tail to read.
   *
   * @param startIndex evaluated when the read starts, since earlier reads may have stored the tail
   * @param sourceNodeIds in the order of preference
   * @param skipsUnresponsiveSources false if the caller prefers a timeout to an early failure
   * @param selectRecipient returns the node that forwards reads to a source, or the source itself
   */
  public record Request(
      QuorumLogId id,
      LongSupplier startIndex,
      long endIndex,
      List<String> sourceNodeIds,
      TrafficClass trafficClass,
      boolean skipsUnresponsiveSources,
      UnaryOperator<String> selectRecipient) {
    /** Creates a request that asks each source directly. */
    public Request(
        QuorumLogId id,
        LongSupplier startIndex,
        long endIndex,
        List<String> sourceNodeIds,
        TrafficClass trafficClass,
        boolean skipsUnresponsiveSources) {
      this(
          id,
          startIndex,
          endIndex,
          sourceNodeIds,
          trafficClass,
          skipsUnresponsiveSources,
          UnaryOperator.identity());
    }
  }

  /** Half of these tails are read at once from each holder, so a silent one delays no other. */
  private static final int PERMIT_COUNT = 128;

  /** More would only lengthen the journal's backlog. One group gets half of it. */
  private static final long MAX_MEMORY_BYTES = 128 << 20;

  private final class Source {
    final AsyncSemaphore.Requester turns = new AsyncSemaphore(loop, PERMIT_COUNT).createRequester();
    long receivedBatchCount;
  }

  private final EventLoop loop;
  private final NodePool peers;
  private final DurabilityQueue durability;
  private final AsyncSemaphore memory;
  private final AsyncSemaphore.Requester memoryRequester;
  private final Map<String, Source> sourcesByNodeId = new HashMap<>();

  /**
   * Tails hold at most half of {@code bufferBytes}. They do not share a semaphore with the reads
   * that this node serves, or two nodes that copy from each other could deadlock.
   */
  public TailReader(EventLoop loop, NodePool peers, DurabilityQueue durability, long bufferBytes) {
    this.loop = loop;
    this.peers = peers;
    this.durability = durability;
    memory =
        new AsyncSemaphore(
            loop, Math.clamp(bufferBytes, RangeCollector.MAX_RANGE_BYTES, MAX_MEMORY_BYTES));
    memoryRequester = memory.createRequester();
  }

  /**
   * Calls back in a later task with the outcome, whose records are valid only during that call. If
   * {@code scope} closes while the read waits, the callback never runs.
   */
  public void readTail(
      Request request, RequestScope scope, Consumer<RangeCollector.Outcome> callback) {
    getSource(request.sourceNodeIds.isEmpty() ? "" : request.sourceNodeIds.getFirst())
        .turns
        .acquirePermit(
            SchedulingGroup.RECOVERY,
            1,
            scope,
            turn -> new TailRead(request, turn, scope, callback).start());
  }

  private Source getSource(String nodeId) {
    return sourcesByNodeId.computeIfAbsent(nodeId, _ -> new Source());
  }

  /**
   * Times out a read only when its source has sent no tail records for a whole timeout, because it
   * may be queued behind the other reads.
   */
  private void scheduleTimeout(Source source, RequestScope readScope, Runnable onTimeout) {
    long receivedBatchCount = source.receivedBatchCount;
    readScope
        .openChild(() -> {})
        .setDeadline(
            loop,
            NodePool.PEER_REQUEST_TIMEOUT,
            () -> {
              if (source.receivedBatchCount != receivedBatchCount) {
                scheduleTimeout(source, readScope, onTimeout);
              } else {
                readScope.close();
                onTimeout.run();
              }
            });
  }

  private final class TailRead {
    private final Request request;
    private final Permit turn;
    private final RequestScope scope;
    private final Consumer<RangeCollector.Outcome> callback;
    private final long startIndex;

    /** A source that fails moves to the end, so that later reads ask it last. */
    private final ArrayDeque<String> rotation;

    TailRead(
        Request request,
        Permit turn,
        RequestScope scope,
        Consumer<RangeCollector.Outcome> callback) {
      this.request = request;
      this.turn = turn;
      this.scope = scope;
      this.callback = callback;
      startIndex = request.startIndex.getAsLong();
      rotation = new ArrayDeque<>(request.sourceNodeIds);
    }

    void start() {
      if (startIndex >= request.endIndex) {
        finish(new RangeCollector.Complete(RecordBatch.createEmpty(request.endIndex)));
      } else {
        readRecords(startIndex, rotation.size(), this::reserveMemory);
      }
    }

    private void reserveMemory(RecordBatch first) {
      if (first.count() == 0) {
        finish(RangeCollector.Incomplete.UNAVAILABLE);
        return;
      }
      long sizeBytes =
          first.getEndIndex() == request.endIndex
              ? Math.min(first.getSizeBytes(), RangeCollector.MAX_RANGE_BYTES)
              : RangeCollector.MAX_RANGE_BYTES;
      Permit reservation = memory.tryAcquirePermit(SchedulingGroup.RECOVERY, sizeBytes);
      if (reservation != null) {
        collectRecords(first, reservation);
        return;
      }
      memoryRequester.acquirePermit(
          SchedulingGroup.RECOVERY,
          sizeBytes,
          new RequestScope(),
          acquired -> {
            if (scope.isClosed()) {
              acquired.release();
              turn.release();
            } else {
              readRecords(startIndex, rotation.size(), again -> collectRecords(again, acquired));
            }
          });
    }

    /** Most tails arrive in one response, and are stored without another copy. */
    private void collectRecords(RecordBatch first, Permit reservation) {
      Consumer<RangeCollector.Outcome> onOutcome =
          outcome -> {
            finish(outcome);
            durability.runWhenDurable(reservation::release);
          };
      if (first.getEndIndex() == request.endIndex) {
        onOutcome.accept(new RangeCollector.Complete(first));
        return;
      }
      RangeCollector.collectRange(
          (nextIndex, _, onRecords) -> {
            if (nextIndex == startIndex) {
              onRecords.accept(first);
            } else {
              readRecords(nextIndex, rotation.size(), onRecords);
            }
          },
          startIndex,
          request.endIndex,
          onOutcome);
    }

    /** Asks up to {@code sourceCount} sources for a prefix of the records from {@code index}. */
    private void readRecords(long index, int sourceCount, Consumer<RecordBatch> onRecords) {
      if (sourceCount == 0) {
        onRecords.accept(RecordBatch.createEmpty(index));
        return;
      }
      Runnable askNextSource =
          () -> {
            rotation.add(rotation.removeFirst());
            readRecords(index, sourceCount - 1, onRecords);
          };
      String sourceId = rotation.getFirst();
      String recipientId = request.selectRecipient.apply(sourceId);
      NodeChannel channel = peers.getChannel(recipientId, request.trafficClass);
      if (request.skipsUnresponsiveSources && !channel.isResponsive()) {
        askNextSource.run();
        return;
      }
      Source source = getSource(sourceId);
      Read read =
          new Read(
              request.id, index, request.endIndex, Limits.MAX_TAIL_BYTES, /* isTailing= */ true);
      RequestScope readScope = new RequestScope();
      scheduleTimeout(source, readScope, askNextSource);
      channel.request(
          recipientId.equals(sourceId) ? read : ProbeNode.wrapRequest(sourceId, read),
          Read.TIMEOUT,
          readScope,
          message -> {
            RecordBatch records =
                message instanceof Records response
                    ? read.selectRecords(response)
                    : RecordBatch.createEmpty(index);
            if (records.count() > 0 && records.isIntact(read.id())) {
              source.receivedBatchCount++;
              onRecords.accept(records);
            } else {
              askNextSource.run();
            }
          });
    }

    private void finish(RangeCollector.Outcome outcome) {
      turn.release();
      callback.accept(outcome);
    }
  }
}
