package io.puffinwal.simulation.workload;

import io.puffinwal.client.LogRecord;
import io.puffinwal.simulation.oracle.LogHistory;
import io.puffinwal.simulation.oracle.RarePath;
import io.puffinwal.simulation.runtime.Violation.Invariant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Flow;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The subscriber of a replay or of a tail. It checks each record and is sometimes slow. */
public final class RecordStream implements Flow.Subscriber<List<LogRecord>> {
  private final SimulatedClient client;
  private final LogHistory log;
  private final LogHistory.Bounds before;
  private final long endSequence;
  private final boolean isTail;
  private Flow.@Nullable Subscription subscription;
  private @Nullable Throwable failure;
  private long nextSequence;
  private boolean isDone;
  private boolean hasThrown;
  private boolean isDemandWithheld;

  RecordStream(
      SimulatedClient client,
      LogHistory log,
      long startSequence,
      long endSequence,
      boolean isTail) {
    this.client = client;
    this.log = log;
    this.endSequence = endSequence;
    this.isTail = isTail;
    before = log.getBounds();
    nextSequence = startSequence;
    client.scheduler.writeTrace(client.getProcess(), "starts", this);
  }

  public LogHistory getLog() {
    return log;
  }

  public long getNextSequence() {
    return nextSequence;
  }

  /** Returns true for a replay, and for a tail whose subscriber has thrown. */
  public boolean mustTerminate() {
    return !isTail || hasThrown;
  }

  public boolean isDone() {
    return isDone;
  }

  public @Nullable Throwable getFailure() {
    return failure;
  }

  /** Makes a stream that has not started yet request no page. */
  public void withholdDemand() {
    isDemandWithheld = true;
  }

  public void cancel() {
    if (subscription != null) {
      client.scheduler.writeTrace(client.getProcess(), "cancels", this);
      isDone = true;
      subscription.cancel();
    }
  }

  @Override
  public void onSubscribe(Flow.Subscription newSubscription) {
    subscription = newSubscription;
    if (!isDemandWithheld) {
      newSubscription.request(1);
    }
    throwIfDrawn();
  }

  @Override
  public void onNext(List<LogRecord> records) {
    client.runCallback(
        () -> {
          client.scheduler.writeTrace(client.getProcess(), this, "receives", records.size());
          client.oracle.countPath(isTail ? RarePath.RECORD_TAILED : RarePath.RECORD_READ);
          log.checkRecords(nextSequence, records);
          log.checkNotTruncated(before, nextSequence);
          nextSequence += records.size();
          if (records.isEmpty() || SimulatedClient.exceedsRange(records, endSequence)) {
            client.scheduler.reportViolation(Invariant.SEQUENCE_ORDER, "Invalid page: " + this);
          }
          // The arrays belong to the receiver, so no other reader may see this.
          records.forEach(record -> Arrays.fill(record.payload(), (byte) 0));
          requestNextPage();
        });
    throwIfDrawn();
  }

  @Override
  public void onError(Throwable cause) {
    client.scheduler.writeTrace(client.getProcess(), this, "fails:", cause);
    isDone = true;
    failure = cause;
    if (!(hasThrown && ApplicationBugs.isInjected(cause))
        && !client.checkReadFailure(log, before, nextSequence, cause)) {
      client.checkGeneralFailure(toString(), cause);
    }
    throwIfDrawn();
  }

  @Override
  public void onComplete() {
    client.scheduler.writeTrace(client.getProcess(), this, "completes");
    isDone = true;
    if (isTail) {
      client.scheduler.reportViolation(Invariant.NO_UNEXPECTED_ERROR, "Completed: " + this);
    } else if (nextSequence < endSequence) {
      log.checkEndOfLog(before, nextSequence);
    }
    throwIfDrawn();
  }

  private void throwIfDrawn() {
    if (client.getBugs().drawOccurrence(ApplicationBugs.Bug.THROWING_SUBSCRIBER)) {
      hasThrown = true;
      client.getBugs().throwFailure();
    }
  }

  private void requestNextPage() {
    Flow.Subscription current = Objects.requireNonNull(subscription);
    RandomGenerator random = client.getProcess().getRandom();
    if (random.nextInt(8) == 0) {
      client.getProcess().schedule(random.nextLong(100_000_000), () -> current.request(1));
    } else {
      current.request(1);
    }
  }

  @Override
  public String toString() {
    return "%s(%s nextSequence=%d)"
        .formatted(isTail ? "tail" : "replay", log.getName(), nextSequence);
  }
}
