package io.puffinwal.simulation.statement;

import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogStandby;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.RecordPosition;
import io.puffinwal.simulation.runtime.Violation.Invariant;
import io.puffinwal.simulation.statement.RunContext.Application;
import java.util.List;
import java.util.concurrent.Flow;

/** A tail or a standby. It must fail before its records stop being a part of one history. */
final class ChainedFollower implements Flow.Subscriber<List<LogRecord>> {
  private static final long UNKNOWN_ID = -1;

  private final RunContext context;
  private final Application application;
  private final String logName;
  private long lastId = UNKNOWN_ID;
  private boolean hasFailed;

  ChainedFollower(RunContext context, Application application, String logName) {
    this.context = context;
    this.application = application;
    this.logName = logName;
  }

  String getLogName() {
    return logName;
  }

  /** Returns true if it has neither failed nor received {@code recordId} as its last record. */
  boolean isBehind(long recordId) {
    return !hasFailed && lastId != UNKNOWN_ID && lastId != recordId;
  }

  long getLastId() {
    return lastId;
  }

  void startTail(long startSequence) {
    application.client().openReader(logName).tailRecords(startSequence).subscribe(this);
  }

  /** Follows the log, and takes it over after a random delay. */
  void startStandby(long startSequence) {
    scheduleTakeover(application.client().openStandby(logName, startSequence, this::onNext));
  }

  /**
   * Continues a state that ends with {@code page}: from its position, or else from its end
   * sequence, which requires that this follower's client has read it, and has not reported its loss
   * to another read.
   */
  void continuePage(List<LogRecord> page, boolean isTail, boolean isOfOtherClient) {
    boolean passesPosition = isOfOtherClient || context.hasFailedRead(application, logName);
    onNext(page);
    RecordPosition position = RecordPosition.ofPage(page);
    if (passesPosition && isTail) {
      application.client().openReader(logName).tailRecordsAfter(position).subscribe(this);
    } else if (passesPosition) {
      scheduleTakeover(application.client().openStandbyAfter(logName, position, this::onNext));
    } else if (isTail) {
      startTail(position.endSequence());
    } else {
      startStandby(position.endSequence());
    }
  }

  private void scheduleTakeover(LogStandby standby) {
    context.scheduleTask(application, 20_000, () -> takeOverLog(standby));
  }

  private void takeOverLog(LogStandby standby) {
    int rollbackCount = context.rollbackCount;
    if (!context.isQuiescent) {
      context.handleResult(
          standby.takeOverLog(), writer -> checkTakeover(writer, rollbackCount), this::onError);
    }
  }

  private void checkTakeover(LogWriter writer, int rollbackCount) {
    ChainedWriter.readLastId(
        context,
        application,
        writer,
        rollbackCount,
        id -> {
          context.require(
              !isBehind(id),
              Invariant.NO_KEPT_LOST_RECORD,
              "A standby has taken over with a lost record: log=%s lastId=%d logLastId=%d"
                  .formatted(logName, lastId, id));
          new ChainedWriter(context, application, writer, id).appendContinuously(300);
        });
  }

  @Override
  public void onSubscribe(Flow.Subscription subscription) {
    subscription.request(Long.MAX_VALUE);
  }

  @Override
  public void onNext(List<LogRecord> records) {
    for (LogRecord record : records) {
      ChainedRecord chained = ChainedRecord.decode(record);
      context.require(
          lastId == UNKNOWN_ID || chained.predecessorId() == lastId,
          Invariant.NO_KEPT_LOST_RECORD,
          "A tail has skipped a record: log=%s lastId=%d record=%s payload=%s"
              .formatted(logName, lastId, record, chained));
      lastId = chained.id();
    }
  }

  @Override
  public void onError(Throwable cause) {
    hasFailed = true;
    context.checkReadFailure(application, logName, cause);
  }

  @Override
  public void onComplete() {
    context.require(false, Invariant.NO_UNEXPECTED_ERROR, "A tail has completed: log=" + logName);
  }

  @Override
  public String toString() {
    return "log=%s lastId=%d process=%s".formatted(logName, lastId, application.process());
  }
}
