package io.puffinwal.gateway;

import io.grpc.stub.StreamObserver;
import io.puffinwal.client.EventConsumer;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.SlotAssigned;
import io.puffinwal.gateway.v1.CommitRecords;
import io.puffinwal.gateway.v1.ConsumeRequest;
import io.puffinwal.gateway.v1.ConsumeResponse;
import io.puffinwal.gateway.v1.OpenConsumer;
import io.puffinwal.gateway.v1.ProcessedRecord;
import io.puffinwal.gateway.v1.RestartSlot;
import io.puffinwal.gateway.v1.SlotAssignment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One {@code Consume} call. Each poll of its caller is one poll of the consumer, and it queues no
 * events, so a group sees the caller's own progress.
 */
final class ConsumeCall extends BidirectionalCall<ConsumeRequest, ConsumeResponse> {
  /** No request is read while the pending commits have this many cursors. */
  private static final int MAX_PENDING_CURSOR_COUNT = 65_536;

  /** An estimate of the client's memory for one such cursor. */
  private static final long CURSOR_BYTES = 512;

  private final PuffinClient client;
  private @Nullable ConsumerInstance instance;
  private boolean hasRequestedOpen;
  private boolean isPollPending;
  private boolean isClosing;
  private int pendingCursorCount;

  /** The open, the commits and the close that are running. */
  private int pendingOperationCount;

  ConsumeCall(StreamObserver<ConsumeResponse> observer, PuffinClient client) {
    super(observer);
    this.client = client;
  }

  @Override
  void handleRequest(ConsumeRequest request) {
    long requestId = request.getRequestId();
    switch (request.getOperationCase()) {
      case OPEN -> openConsumer(requestId, request.getOpen());
      case POLL -> pollEvents(requestId, Duration.ofMillis(request.getPoll().getMaxWaitMillis()));
      case COMMIT -> commitRecords(requestId, request.getCommit());
      case RESTART_SLOT -> restartSlot(requestId, request.getRestartSlot());
      case OPERATION_NOT_SET ->
          throw new IllegalArgumentException(
              "The request has no known operation: requestId=" + requestId);
    }
  }

  @Override
  void handleHalfClose() {
    closeConsumer();
  }

  @Override
  void advanceCall() {
    if (isClosing && pendingOperationCount == 0 && !isPollPending) {
      completeCall();
    } else if (pendingCursorCount < MAX_PENDING_CURSOR_COUNT) {
      readRequestIfReady();
    }
  }

  /** The limit on consumers covers the events, so that a backlog never evicts a consumer. */
  @Override
  public long getHeldBytes() {
    return pendingCursorCount * CURSOR_BYTES;
  }

  @Override
  void releaseResources() {
    closeConsumer();
  }

  private void openConsumer(long requestId, OpenConsumer open) {
    if (hasRequestedOpen) {
      throw new IllegalArgumentException("A call has only one open: requestId=" + requestId);
    }
    hasRequestedOpen = true;
    pendingOperationCount++;
    tracker.runIfStillRequested(
        () -> ConsumerInstance.openInstance(client, open),
        (opened, failure) -> {
          pendingOperationCount--;
          instance = opened;
          if (isClosing) {
            closeConsumer();
          }
          sendResponse(createResponse(requestId, failure));
        });
  }

  private void pollEvents(long requestId, Duration maxWait) {
    ConsumerInstance consumer = requireInstance(requestId);
    if (isPollPending) {
      throw new IllegalArgumentException("An earlier poll is pending: requestId=" + requestId);
    }
    isPollPending = true;
    tracker.runOperation(
        () -> consumer.poller().apply(maxWait, (long) TARGET_RESPONSE_BYTES),
        (events, failure) -> {
          isPollPending = false;
          ConsumeResponse.Builder response = createResponse(requestId, failure);
          if (failure == null) {
            events.forEach(event -> response.addAllEvents(Events.encodeEvent(event)));
          }
          sendResponse(response);
        });
  }

  private void commitRecords(long requestId, CommitRecords commit) {
    ConsumerInstance consumer = requireInstance(requestId);
    int cursorCount = Math.max(1, commit.getLastRecordsCount());
    pendingCursorCount += cursorCount;
    pendingOperationCount++;
    tracker.runOperation(
        () -> consumer.committer().apply(decodePages(commit)),
        (_, failure) -> {
          pendingCursorCount -= cursorCount;
          pendingOperationCount--;
          sendResponse(createResponse(requestId, failure));
        });
  }

  private void restartSlot(long requestId, RestartSlot restart) {
    ConsumerInstance consumer = requireInstance(requestId);
    SlotAssignment assignment = restart.getAssignment();
    int slot = assignment.getSlot();
    long usedEpoch = restart.getUsedEpoch();
    if (slot < 0 || slot >= EventConsumer.SLOT_COUNT || usedEpoch < 0) {
      throw new IllegalArgumentException(
          "A slot is from 0 to 63, and an epoch at least 0: slot=%d usedEpoch=%d"
              .formatted(slot, usedEpoch));
    }
    consumer.slotRestarter().accept(new SlotAssigned(slot, assignment.getToken()), usedEpoch);
    sendResponse(createResponse(requestId, null));
  }

  private void closeConsumer() {
    isClosing = true;
    ConsumerInstance consumer = instance;
    instance = null;
    if (consumer != null) {
      pendingOperationCount++;
      tracker.runOperation(
          () -> CompletableFuture.runAsync(consumer.closer(), Thread::startVirtualThread),
          (_, _) -> {
            pendingOperationCount--;
            advanceUnlessEnded();
          });
    }
  }

  private ConsumerInstance requireInstance(long requestId) {
    if (instance == null) {
      throw new IllegalArgumentException("No open has succeeded yet: requestId=" + requestId);
    }
    return instance;
  }

  private void sendResponse(ConsumeResponse.Builder response) {
    if (!hasEnded()) {
      responses.onNext(response.build());
      advanceCall();
    }
  }

  private static ConsumeResponse.Builder createResponse(
      long requestId, @Nullable Throwable failure) {
    ConsumeResponse.Builder response = ConsumeResponse.newBuilder().setRequestId(requestId);
    return failure == null ? response : response.setFailure(Failures.encodeFailure(failure));
  }

  /** A commit uses only a page's end position, so each page has one record without a payload. */
  private static List<LogPage> decodePages(CommitRecords commit) {
    List<LogPage> pages = new ArrayList<>();
    for (ProcessedRecord record : commit.getLastRecordsList()) {
      long sequence = record.getSequence();
      int batchIndex = record.getBatchIndex();
      if (batchIndex < 0
          || batchIndex >= record.getBatchSize()
          || sequence < batchIndex
          || sequence == Long.MAX_VALUE) {
        throw new IllegalArgumentException(
            "No record has these fields: log=%s sequence=%d batchIndex=%d batchSize=%d"
                .formatted(record.getLogName(), sequence, batchIndex, record.getBatchSize()));
      }
      long lastSequence =
          batchIndex + 1 == record.getBatchSize() ? sequence : sequence - batchIndex - 1;
      if (lastSequence >= 0) {
        // The record before an incomplete batch may be of another epoch.
        long epoch = lastSequence == sequence ? record.getEpoch() : 0;
        long historyNumber =
            record.getEpoch() > 0 ? record.getHistoryNumber() : LogRecord.UNKNOWN_HISTORY;
        var last = new LogRecord(lastSequence, epoch, new byte[0], 0, 0, 1, historyNumber);
        pages.add(new LogPage(record.getLogName(), List.of(last)));
      }
    }
    return pages;
  }
}
