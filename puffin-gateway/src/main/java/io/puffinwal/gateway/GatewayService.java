package io.puffinwal.gateway;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.puffinwal.client.AppendOutcome;
import io.puffinwal.client.ConsumerCursor;
import io.puffinwal.client.LogReader;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.RecordPosition;
import io.puffinwal.gateway.v1.ConsumeRequest;
import io.puffinwal.gateway.v1.ConsumeResponse;
import io.puffinwal.gateway.v1.DropConsumerRequest;
import io.puffinwal.gateway.v1.DropConsumerResponse;
import io.puffinwal.gateway.v1.FindSequenceRequest;
import io.puffinwal.gateway.v1.FindSequenceResponse;
import io.puffinwal.gateway.v1.GatewayGrpc;
import io.puffinwal.gateway.v1.GetRangeRequest;
import io.puffinwal.gateway.v1.ListCursorsRequest;
import io.puffinwal.gateway.v1.ListCursorsResponse;
import io.puffinwal.gateway.v1.ListLogsRequest;
import io.puffinwal.gateway.v1.ListLogsResponse;
import io.puffinwal.gateway.v1.LogPage;
import io.puffinwal.gateway.v1.LogRange;
import io.puffinwal.gateway.v1.ReadRecordsRequest;
import io.puffinwal.gateway.v1.ResolveAppendRequest;
import io.puffinwal.gateway.v1.ResolveAppendResponse;
import io.puffinwal.gateway.v1.ResolveAppendResponse.Outcome;
import io.puffinwal.gateway.v1.WriteRequest;
import io.puffinwal.gateway.v1.WriteResponse;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Starts each call. Its methods run on the transport's threads, and never block. */
final class GatewayService extends GatewayGrpc.GatewayImplBase {
  private final PuffinClient client;
  private final Budget writerBudget;

  GatewayService(PuffinClient client, Budget writerBudget) {
    this.client = client;
    this.writerBudget = writerBudget;
  }

  @Override
  public StreamObserver<WriteRequest> write(StreamObserver<WriteResponse> observer) {
    return new WriteCall(observer, client, writerBudget);
  }

  @Override
  public StreamObserver<ConsumeRequest> consume(StreamObserver<ConsumeResponse> observer) {
    return new ConsumeCall(observer, client);
  }

  @Override
  public void readRecords(ReadRecordsRequest request, StreamObserver<LogPage> observer) {
    var call = new ReadCall(observer, request.getLogName());
    call.tracker.executeTask(() -> createPublisher(request).subscribe(call));
  }

  private Flow.Publisher<List<LogRecord>> createPublisher(ReadRecordsRequest request) {
    LogReader reader = client.openReader(request.getLogName());
    long start = request.getStartSequence();
    long end = request.hasEndSequence() ? request.getEndSequence() : Long.MAX_VALUE;
    if (request.getPreviousEpoch() == 0) {
      return request.getFollow() ? reader.tailRecords(start) : reader.replayRecords(start, end);
    }
    var position =
        new RecordPosition(
            start, request.getPreviousEpoch(), 0, request.getPreviousHistoryNumber());
    return request.getFollow()
        ? reader.tailRecordsAfter(position)
        : reader.replayRecordsAfter(position, end);
  }

  @Override
  public void resolveAppend(
      ResolveAppendRequest request, StreamObserver<ResolveAppendResponse> observer) {
    answerCall(
        observer,
        () ->
            client
                .resolveAppend(request.getLogName(), request.getEpoch(), request.getSequence())
                .thenApply(GatewayService::encodeOutcome));
  }

  @Override
  public void getRange(GetRangeRequest request, StreamObserver<LogRange> observer) {
    answerCall(
        observer,
        () ->
            client
                .openReader(request.getLogName())
                .getRange()
                .thenApply(GatewayService::encodeRange));
  }

  @Override
  public void findSequence(
      FindSequenceRequest request, StreamObserver<FindSequenceResponse> observer) {
    Instant time = Instant.ofEpochMilli(request.getTimestampMillis());
    answerCall(
        observer,
        () ->
            client
                .openReader(request.getLogName())
                .findSequence(time)
                .thenApply(found -> FindSequenceResponse.newBuilder().setSequence(found).build()));
  }

  @Override
  public void listLogs(ListLogsRequest request, StreamObserver<ListLogsResponse> observer) {
    new ListCall<>(observer)
        .startListing(
            () -> client.listLogs(request.getLogPrefix()),
            names -> ListLogsResponse.newBuilder().addAllLogNames(names).build());
  }

  @Override
  public void listCursors(
      ListCursorsRequest request, StreamObserver<ListCursorsResponse> observer) {
    new ListCall<>(observer)
        .startListing(
            () -> client.listConsumerCursors(request.getConsumerName()),
            GatewayService::encodeCursors);
  }

  @Override
  public void dropConsumer(
      DropConsumerRequest request, StreamObserver<DropConsumerResponse> observer) {
    CallTracker.getCurrentTracker()
        .runIfStillRequested(
            () ->
                client
                    .dropConsumer(request.getConsumerName())
                    .thenApply(_ -> DropConsumerResponse.getDefaultInstance()),
            createResponder(observer));
  }

  private static ListCursorsResponse encodeCursors(List<ConsumerCursor> cursors) {
    ListCursorsResponse.Builder response = ListCursorsResponse.newBuilder();
    for (ConsumerCursor cursor : cursors) {
      response
          .addCursorsBuilder()
          .setLogName(cursor.logName())
          .setSequence(cursor.sequence())
          .setTruncationPoint(cursor.truncationPoint())
          .setEndSequence(cursor.endSequence());
    }
    return response.build();
  }

  private static ResolveAppendResponse encodeOutcome(AppendOutcome outcome) {
    return ResolveAppendResponse.newBuilder()
        .setOutcome(
            switch (outcome) {
              case COMMITTED -> Outcome.COMMITTED;
              case ABSENT -> Outcome.ABSENT;
            })
        .build();
  }

  private static LogRange encodeRange(io.puffinwal.client.LogRange range) {
    return LogRange.newBuilder()
        .setEpoch(range.epoch())
        .setStartSequence(range.startSequenceInclusive())
        .setEndSequence(range.endSequenceExclusive())
        .build();
  }

  private static <T> void answerCall(
      StreamObserver<T> observer, Supplier<CompletableFuture<T>> operation) {
    CallTracker.getCurrentTracker().runOperation(operation, createResponder(observer));
  }

  private static <T> BiConsumer<T, @Nullable Throwable> createResponder(
      StreamObserver<T> observer) {
    // With a handler, a response to a cancelled call is dropped without an exception.
    ((ServerCallStreamObserver<T>) observer).setOnCancelHandler(() -> {});
    CallTracker tracker = CallTracker.getCurrentTracker();
    return (response, failure) -> {
      if (failure == null) {
        observer.onNext(response);
        observer.onCompleted();
      } else {
        tracker.failCall(failure);
      }
    };
  }
}
