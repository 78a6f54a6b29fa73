package io.puffinwal.storage.engine;

import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.runtime.AsyncSemaphore;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The queued disk reads of one scheduling group. Whenever the group gets a thread, one task takes
 * as many of them as fit in a batch; neighboring logs of a sorted run then share disk requests.
 * Reads from memory bypass this queue, so they never wait for the disk. Used only on the event
 * loop.
 */
final class ReadBatcher {
  /** Up to this size, a read from memory costs the loop less than its handoff to a task. */
  private static final int MAX_INLINE_BYTES = 16 << 10;

  /** About a millisecond of a thread and of the device. */
  private static final int BATCH_COST_BYTES = 1 << 20;

  private static final int REQUEST_COST_BYTES = 4 << 10;

  /** Receives the result of a read. */
  interface Callback {
    void acceptRecords(RecordBatch records, int diskRequestCount);
  }

  /**
   * The fields are as for {@link io.puffinwal.storage.LogStore#readReservedRecords}.
   *
   * @param onShortfall null to repeat a read whose size was underestimated, at its real cost
   */
  record Request(
      IndexedLog log,
      long startIndex,
      long endIndex,
      int maxBytes,
      int reservedBytes,
      RequestScope scope,
      Callback callback,
      @Nullable IntConsumer onShortfall) {
    Request(
        IndexedLog log,
        long startIndex,
        long endIndex,
        int maxBytes,
        RequestScope scope,
        Callback callback) {
      this(log, startIndex, endIndex, maxBytes, RecordRead.NO_RESERVATION, scope, callback, null);
    }

    Request(IndexedLog log, long startIndex, long endIndex, int maxBytes, Callback callback) {
      this(log, startIndex, endIndex, maxBytes, new RequestScope(), callback);
    }

    Request withReservedBytes(int sizeBytes) {
      return new Request(
          log, startIndex, endIndex, maxBytes, sizeBytes, scope, callback, onShortfall);
    }
  }

  private final StoreContext context;
  private final ExtentReader reader;
  private final SchedulingGroup group;
  private final TaskRunner tasks;
  private final ArrayDeque<Request> requests = new ArrayDeque<>();
  private boolean isWaitingForThread;

  ReadBatcher(StoreContext context, ExtentReader reader, SchedulingGroup group) {
    this.context = context;
    this.reader = reader;
    this.group = group;
    tasks = context.tasks().createRunner(group);
  }

  void submitRead(Request request) {
    RecordRead read = createRead(request);
    if (read.getCost().diskRequestCount() > 0) {
      requests.add(request);
      requestThread();
    } else if (read.getCost().responseBytes() > MAX_INLINE_BYTES) {
      tasks.acquireMemoryThread(permit -> startMemoryRead(request, permit));
    } else {
      RecordRead.performReads(List.of(read), reader);
      deliverRecords(request, read);
    }
  }

  private void startMemoryRead(Request request, AsyncSemaphore.Permit permit) {
    RecordRead read = createRead(request);
    if (read.getCost().diskRequestCount() == 0) {
      runBatch(List.of(request), List.of(read), permit::release);
    } else {
      permit.release();
      submitRead(request);
    }
  }

  private RecordRead createRead(Request request) {
    return new RecordRead(
        reader,
        request.log(),
        request.startIndex(),
        request.endIndex(),
        request.maxBytes(),
        request.reservedBytes());
  }

  private void requestThread() {
    if (!isWaitingForThread && !requests.isEmpty()) {
      isWaitingForThread = true;
      tasks.acquireThread(this::startBatch);
    }
  }

  private void startBatch(AsyncSemaphore.Permit permit) {
    List<Request> batch = new ArrayList<>();
    List<RecordRead> reads = new ArrayList<>();
    for (long costBytes = 0; !requests.isEmpty(); ) {
      Request request = requests.remove();
      if (request.scope().isClosed()) {
        request.callback().acceptRecords(RecordBatch.createEmpty(request.startIndex()), 0);
        continue;
      }
      RecordRead read = createRead(request);
      costBytes +=
          read.getCost().responseBytes()
              + (1L + read.getCost().diskRequestCount()) * REQUEST_COST_BYTES;
      if (costBytes > BATCH_COST_BYTES && !batch.isEmpty()) {
        requests.addFirst(request);
        break;
      }
      batch.add(request);
      reads.add(read);
    }
    runBatch(batch, reads, permit::release);
    isWaitingForThread = false;
    requestThread();
  }

  private void runBatch(List<Request> batch, List<RecordRead> reads, Runnable onFinished) {
    long releaseCount = context.streams().pool().getReleaseCount();
    tasks.runTask(
        onFinished,
        () -> {
          RecordRead.performReads(reads, reader);
          return reads;
        },
        _ -> finishReads(batch.iterator(), reads.iterator(), releaseCount));
  }

  private void finishReads(Iterator<Request> batch, Iterator<RecordRead> reads, long releaseCount) {
    while (batch.hasNext() && !context.latch().isStopped()) {
      RecordRead read = reads.next();
      if (read.isStale(releaseCount != context.streams().pool().getReleaseCount())) {
        read.releaseRecords();
        submitRead(batch.next());
      } else {
        deliverRecords(batch.next(), read);
      }
      if (batch.hasNext() && context.loop().shouldYield()) {
        context.loop().executeInGroup(group, () -> finishReads(batch, reads, releaseCount));
        return;
      }
    }
  }

  private void deliverRecords(Request request, RecordRead read) {
    IntConsumer onShortfall = request.onShortfall();
    if (read.getRequiredBytes() == 0) {
      request
          .callback()
          .acceptRecords(read.takeRecords(context.damageHandler()), read.getDiskRequestCount());
    } else if (onShortfall != null) {
      onShortfall.accept(read.getRequiredBytes());
    } else {
      submitRead(request.withReservedBytes(read.getRequiredBytes()));
    }
    read.releaseRecords();
  }
}
