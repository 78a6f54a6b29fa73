package io.puffinwal.simulation.statement;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinException;
import io.puffinwal.simulation.statement.RunContext.Application;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** An owner that appends {@link ChainedRecord}s. */
final class ChainedWriter {
  private final RunContext context;
  private final Application application;
  private final LogWriter writer;
  private final int initialRollbackCount;
  private long lastId;

  ChainedWriter(RunContext context, Application application, LogWriter writer, long lastId) {
    this.context = context;
    this.application = application;
    this.writer = writer;
    this.lastId = lastId;
    initialRollbackCount = context.rollbackCount;
    context.handleResult(
        writer.waitForTermination(), cause -> context.checkFailure("writer", cause), _ -> {});
  }

  /** Opens {@code logName}. {@code onWriter} does not run if a step fails. */
  static void openLog(
      RunContext context,
      Application application,
      String logName,
      Consumer<ChainedWriter> onWriter) {
    int rollbackCount = context.rollbackCount;
    context.handleResult(
        application.client().openWriter(logName),
        writer ->
            readLastId(
                context,
                application,
                writer,
                rollbackCount,
                id -> onWriter.accept(new ChainedWriter(context, application, writer, id))),
        failure -> context.checkFailure("open of " + logName, failure));
  }

  /**
   * Reads the id of the record before the settled end of {@code writer}. {@code onId} does not run
   * if the record is unknown, or if a rollback after {@code rollbackCount} may have replaced that
   * record.
   */
  static void readLastId(
      RunContext context,
      Application application,
      LogWriter writer,
      int rollbackCount,
      LongConsumer onId) {
    long end = writer.getSettledEndSequence();
    context.scheduler.writeTrace(writer.getName(), "has epoch", writer.getEpoch(), "at", end);
    if (end == 0) {
      onId.accept(ChainedRecord.NO_ID);
      return;
    }
    context.handleResult(
        application.client().openReader(writer.getName()).readRecords(end - 1, end, 1024),
        records -> {
          if (rollbackCount == context.rollbackCount && !records.isEmpty()) {
            onId.accept(ChainedRecord.decode(records.getFirst()).id());
          }
        },
        failure -> {
          context.checkReadFailure(application, writer.getName(), failure);
          Long id =
              context.acknowledgedIds.get(
                  new RunContext.RecordKey(writer.getName(), end - 1, rollbackCount));
          if (rollbackCount == context.rollbackCount && id != null) {
            onId.accept(id);
          }
        });
  }

  /** Returns the id of the new record once it is committed. */
  CompletableFuture<Long> appendRecord() {
    ChainedRecord record = context.createRecord(lastId);
    context.scheduler.writeTrace(writer.getName(), "epoch", writer.getEpoch(), "appends", record);
    lastId = record.id();
    try {
      return writer
          .appendRecord(record.encode())
          .thenApply(
              sequence -> {
                context.acknowledgedIds.put(
                    new RunContext.RecordKey(writer.getName(), sequence, initialRollbackCount),
                    record.id());
                return record.id();
              });
    } catch (PuffinException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Appends, and sometimes truncates or deletes, until the writer terminates. */
  void appendContinuously(double maxDelayMillis) {
    if (context.isQuiescent || writer.waitForTermination().isDone()) {
      return;
    }
    // A refused append would leave a gap in the chain.
    boolean deletesLog = context.random.drawChance(0.02);
    context.handleResult(
        appendRecord(),
        _ -> {
          if (deletesLog) {
            var _ = writer.deleteLog();
          }
        },
        _ -> writer.close());
    if (deletesLog) {
      return;
    }
    // The last record stays, because the next owner reads it.
    long lastSequence = writer.getCommittedEndSequence() - 1;
    if (lastSequence > 0 && context.random.drawChance(0.01)) {
      var _ = writer.truncateLog(Math.max(0, lastSequence - context.random.nextInt(20)));
    }
    context.scheduleTask(application, maxDelayMillis, () -> appendContinuously(maxDelayMillis));
  }
}
