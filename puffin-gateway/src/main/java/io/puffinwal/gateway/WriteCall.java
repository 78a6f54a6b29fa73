package io.puffinwal.gateway;

import io.grpc.stub.StreamObserver;
import io.puffinwal.client.ClosedException;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.gateway.v1.OpenWriter;
import io.puffinwal.gateway.v1.WriteCommand;
import io.puffinwal.gateway.v1.WriteReply;
import io.puffinwal.gateway.v1.WriteRequest;
import io.puffinwal.gateway.v1.WriteResponse;
import io.puffinwal.gateway.v1.WriterProgress;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One {@code Write} call. While its caller receives nothing, it reads no request, and keeps only
 * the replies and each writer's latest state.
 */
final class WriteCall extends BidirectionalCall<WriteRequest, WriteResponse> {
  /** Of one request. No request is read while as many replies are outstanding. */
  static final int MAX_COMMAND_COUNT = 4096;

  /** An estimate of the memory for a command, from its start until its reply is sent. */
  private static final long COMMAND_BYTES = 1024;

  private final PuffinClient client;
  private final Budget writerBudget;
  private final Map<Long, GatewayWriter> writers = new HashMap<>();
  private final SequencedSet<GatewayWriter> changedWriters = new LinkedHashSet<>();

  /** Closed by the caller, so they no longer count, and it may open others at once. */
  private final Set<Long> closedWriterIds = new HashSet<>();

  private final Queue<WriteReply> replies = new ArrayDeque<>();
  private long lastWriterId;
  private long responseCount;
  private long responseLimit = Long.MAX_VALUE;
  private int outstandingReplyCount;
  private long pendingAppendBytes;
  private boolean isHalfClosed;
  private @Nullable Throwable drainCause;
  private boolean isAdvanceScheduled;

  WriteCall(StreamObserver<WriteResponse> observer, PuffinClient client, Budget writerBudget) {
    super(observer);
    this.client = client;
    this.writerBudget = writerBudget;
  }

  @Override
  void handleRequest(WriteRequest request) {
    if (request.getCommandsCount() > MAX_COMMAND_COUNT) {
      throw new IllegalArgumentException(
          "The request has too many commands: commandCount=%d limit=%d"
              .formatted(request.getCommandsCount(), MAX_COMMAND_COUNT));
    }
    if (request.hasResponseLimit()) {
      responseLimit = request.getResponseLimit();
    }
    request.getCommandsList().forEach(this::handleCommand);
  }

  @Override
  void handleHalfClose() {
    isHalfClosed = true;
    responseLimit = Long.MAX_VALUE;
    writers.values().forEach(GatewayWriter::closeWriter);
  }

  @Override
  void advanceCall() {
    // A reply ignores the limit, because unsent replies stop the requests that would raise it.
    while (responses.isReady()
        && (!replies.isEmpty() || (!changedWriters.isEmpty() && responseCount < responseLimit))) {
      responseCount++;
      responses.onNext(takeResponse());
    }
    boolean isIdle = writers.isEmpty() && outstandingReplyCount == 0;
    if (isIdle && isHalfClosed) {
      completeCall();
    } else if (isIdle && drainCause != null) {
      tracker.failCall(drainCause);
    } else if (outstandingReplyCount < MAX_COMMAND_COUNT) {
      readRequestIfReady();
    }
  }

  @Override
  public long getHeldBytes() {
    return pendingAppendBytes + outstandingReplyCount * COMMAND_BYTES;
  }

  /** Closes the writers that hold the most, until a quarter of the appends' memory is free. */
  @Override
  public boolean reduceMemory(Throwable cause) {
    if (pendingAppendBytes <= outstandingReplyCount * COMMAND_BYTES) {
      return false;
    }
    long targetBytes = pendingAppendBytes / 4 * 3;
    writers.values().stream()
        .sorted(Comparator.comparingLong(GatewayWriter::getHeldBytes).reversed())
        .takeWhile(_ -> pendingAppendBytes > targetBytes)
        .forEachOrdered(writer -> writer.abortWriter(cause));
    return true;
  }

  @Override
  public void drainCall(Throwable cause) {
    drainCause = cause;
    writers.values().forEach(writer -> writer.stopSubmitting(cause));
    scheduleAdvance();
  }

  @Override
  void releaseResources() {
    replies.clear();
    writers.values().forEach(GatewayWriter::closeWriter);
    writerBudget.releaseAmount(writers.size() - closedWriterIds.size());
    writers.clear();
  }

  private void handleCommand(WriteCommand command) {
    switch (command.getOperationCase()) {
      case OPEN -> openWriter(command);
      case APPEND -> findWriter(command).ifPresent(writer -> writer.addAppend(command.getAppend()));
      case VERIFY_OWNERSHIP ->
          runWriterCommand(command, writer -> writer.getLogWriter().verifyOwnership());
      case TRUNCATE ->
          runWriterCommand(
              command,
              writer ->
                  writer.getLogWriter().truncateLog(command.getTruncate().getStartSequence()));
      case RAISE_TIMESTAMP ->
          runWriterCommand(
              command,
              writer -> {
                writer
                    .getLogWriter()
                    .raiseTimestamp(command.getRaiseTimestamp().getMinTimestampMillis());
                return CompletableFuture.completedFuture(null);
              });
      case DELETE -> runWriterCommand(command, GatewayWriter::deleteLog);
      case CLOSE -> findWriter(command).ifPresent(this::closeWriter);
      case OPERATION_NOT_SET ->
          throw new IllegalArgumentException(
              "The command has no known operation: requestId=" + command.getRequestId());
    }
  }

  /** Returns empty if the writer has stopped. Its final progress covers later appends too. */
  private Optional<GatewayWriter> findWriter(WriteCommand command) {
    if (command.getWriterId() < 1 || command.getWriterId() > lastWriterId) {
      throw new IllegalArgumentException(
          "This call has not opened the writer: writerId=" + command.getWriterId());
    }
    return Optional.ofNullable(writers.get(command.getWriterId()));
  }

  private void openWriter(WriteCommand command) {
    long requestId = command.getRequestId();
    OpenWriter open = command.getOpen();
    outstandingReplyCount++;
    if (drainCause != null) {
      addReply(requestId, drainCause);
      return;
    }
    try {
      writerBudget.acquireAmount(1);
    } catch (Failures.LimitException e) {
      addReply(requestId, e);
      return;
    }
    tracker.runIfStillRequested(
        () ->
            open.hasFencingToken()
                ? client.openWriter(open.getLogName(), open.getFencingToken())
                : client.openWriter(open.getLogName()),
        (writer, failure) -> {
          if (failure != null) {
            writerBudget.releaseAmount(1);
            addReply(requestId, failure);
          } else if (hasEnded()) {
            writerBudget.releaseAmount(1);
            writer.close();
          } else {
            addWriter(requestId, writer);
          }
        });
  }

  private void addWriter(long requestId, LogWriter logWriter) {
    var writer =
        new GatewayWriter(
            ++lastWriterId,
            logWriter,
            tracker,
            this::markChanged,
            byteCount -> pendingAppendBytes += byteCount);
    writers.put(writer.getId(), writer);
    replies.add(
        WriteReply.newBuilder().setRequestId(requestId).setOpened(writer.describeOpen()).build());
    if (isHalfClosed) {
      writer.closeWriter();
    } else if (drainCause != null) {
      writer.stopSubmitting(drainCause);
    }
    scheduleAdvance();
  }

  private void closeWriter(GatewayWriter writer) {
    writer.closeWriter();
    if (closedWriterIds.add(writer.getId())) {
      writerBudget.releaseAmount(1);
    }
  }

  private void runWriterCommand(
      WriteCommand command, Function<GatewayWriter, CompletableFuture<Void>> operation) {
    long requestId = command.getRequestId();
    Optional<GatewayWriter> writer = findWriter(command);
    outstandingReplyCount++;
    if (writer.isEmpty()) {
      addReply(
          requestId, new ClosedException("Writer has stopped: writerId=" + command.getWriterId()));
    } else {
      tracker.runOperation(
          () -> operation.apply(writer.get()), (_, failure) -> addReply(requestId, failure));
    }
  }

  private void addReply(long requestId, @Nullable Throwable failure) {
    WriteReply.Builder reply = WriteReply.newBuilder().setRequestId(requestId);
    if (failure != null) {
      reply.setFailure(Failures.encodeFailure(failure));
    }
    replies.add(reply.build());
    scheduleAdvance();
  }

  private void markChanged(GatewayWriter writer) {
    if (writers.containsKey(writer.getId())) {
      changedWriters.add(writer);
      scheduleAdvance();
    }
  }

  /** The outcomes whose tasks are already queued then share one response. */
  private void scheduleAdvance() {
    if (!isAdvanceScheduled) {
      isAdvanceScheduled = true;
      tracker.executeTask(
          () -> {
            isAdvanceScheduled = false;
            advanceUnlessEnded();
          });
    }
  }

  /** All replies precede any progress, so a writer's announcement does too. */
  private WriteResponse takeResponse() {
    WriteResponse.Builder response = WriteResponse.newBuilder();
    int responseBytes = 0;
    while (responseBytes < TARGET_RESPONSE_BYTES && !replies.isEmpty()) {
      WriteReply reply = replies.remove();
      outstandingReplyCount--;
      response.addReplies(reply);
      responseBytes += reply.getSerializedSize();
    }
    while (responseBytes < TARGET_RESPONSE_BYTES && !changedWriters.isEmpty()) {
      WriterProgress progress = changedWriters.removeFirst().describeProgress();
      if (progress.hasStop()) {
        writers.remove(progress.getWriterId());
        writerBudget.releaseAmount(closedWriterIds.remove(progress.getWriterId()) ? 0 : 1);
      }
      response.addProgress(progress);
      responseBytes += progress.getSerializedSize();
    }
    return response.build();
  }
}
