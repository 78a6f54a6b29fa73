package io.puffinwal.bench.load.driver;

import io.puffinwal.client.AppendLatencyBucket;
import io.puffinwal.client.AppendRejectedException;
import io.puffinwal.client.BackpressureException;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogStandby;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;

/** Drives Puffin WAL through its public client API. Closing the driver closes the client. */
public final class PuffinDriver implements LogDriver {
  private final PuffinClient client;

  public PuffinDriver(PuffinClient client) {
    this.client = client;
  }

  @Override
  public CompletableFuture<LogOwner> openWriter(String logName) {
    return client.openWriter(logName).thenApply(PuffinDriver::createOwner);
  }

  @Override
  public CompletableFuture<Void> prepareTakeovers(String scratchLogPrefix) {
    return client.prepareTakeovers(scratchLogPrefix);
  }

  @Override
  public Standby openStandby(String logName, long startInclusive, RecordSink sink) {
    LogStandby standby =
        client.openStandby(logName, startInclusive, page -> deliverPage(page, sink));
    return release -> standby.takeOverLog(release).thenApply(PuffinDriver::createOwner);
  }

  @Override
  public CompletableFuture<SequenceRange> getRange(String logName) {
    return client
        .openReader(logName)
        .getRange()
        .thenApply(
            range ->
                new SequenceRange(range.startSequenceInclusive(), range.endSequenceExclusive()));
  }

  @Override
  public CompletableFuture<Void> readRange(String logName, SequenceRange range, RecordSink sink) {
    return consumeRecords(
        client.openReader(logName).replayRecords(range.startInclusive(), range.endExclusive()),
        sink);
  }

  @Override
  public CompletableFuture<Void> readRecoveredRange(
      String logName, LogOwner owner, RecordSink sink) {
    return consumeRecords(
        ((Owner) owner).writer.replayRecords(owner.getRecoveredRange().startInclusive()), sink);
  }

  @Override
  public CompletableFuture<Void> followLog(String logName, long startInclusive, RecordSink sink) {
    return consumeRecords(client.openReader(logName).tailRecords(startInclusive), sink);
  }

  @Override
  public CompletableFuture<Void> deleteLog(String logName) {
    return client.openWriter(logName).thenCompose(LogWriter::deleteLog);
  }

  @Override
  public List<AppendLatencyBucket> getAppendLatencyBuckets() {
    return client.getAppendLatencyBuckets();
  }

  @Override
  public void close() {
    client.close();
  }

  private static LogOwner createOwner(LogWriter writer) {
    return new Owner(
        writer, new SequenceRange(writer.getStartSequence(), writer.getSettledEndSequence()));
  }

  private static void deliverPage(List<LogRecord> records, RecordSink sink) {
    for (LogRecord record : records) {
      sink.acceptRecord(record.sequence(), ByteBuffer.wrap(record.payload()));
    }
  }

  private static CompletableFuture<Void> consumeRecords(
      Flow.Publisher<List<LogRecord>> publisher, RecordSink sink) {
    var completion = new CompletableFuture<Void>();
    publisher.subscribe(new SinkSubscriber(sink, completion));
    return completion;
  }

  private record SinkSubscriber(RecordSink sink, CompletableFuture<Void> completion)
      implements Flow.Subscriber<List<LogRecord>> {
    @Override
    public void onSubscribe(Flow.Subscription subscription) {
      var _ = completion.whenComplete((_, _) -> subscription.cancel());
      subscription.request(Long.MAX_VALUE);
    }

    @Override
    public void onNext(List<LogRecord> records) {
      deliverPage(records, sink);
    }

    @Override
    public void onError(Throwable cause) {
      completion.completeExceptionally(cause);
    }

    @Override
    public void onComplete() {
      completion.complete(null);
    }
  }

  private record Owner(LogWriter writer, SequenceRange recoveredRange) implements LogOwner {
    @Override
    public long getEpoch() {
      return writer.getEpoch();
    }

    @Override
    public SequenceRange getRecoveredRange() {
      return recoveredRange;
    }

    @Override
    public void appendRecord(byte[] payload, int length, AppendListener listener)
        throws AppendRefusedException {
      try {
        writer.appendRecord(payload, 0, length, listener);
      } catch (BackpressureException refusal) {
        throw new AppendRefusedException(String.valueOf(refusal.getMessage()));
      } catch (AppendRejectedException rejection) {
        listener.onFailed(rejection, true);
      }
    }

    @Override
    public CompletableFuture<Void> truncateBelow(long sequence) {
      return writer.truncateLog(sequence);
    }

    @Override
    public CompletableFuture<Void> closeWriter() {
      writer.close();
      return CompletableFuture.completedFuture(null);
    }
  }
}
