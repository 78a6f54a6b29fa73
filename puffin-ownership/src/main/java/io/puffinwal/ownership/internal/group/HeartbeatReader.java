package io.puffinwal.ownership.internal.group;

import io.puffinwal.client.LogNotFoundException;
import io.puffinwal.client.LogReader;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.TruncatedException;
import io.puffinwal.ownership.internal.io.Message;
import io.puffinwal.ownership.internal.io.MessageAssembler;
import io.puffinwal.ownership.internal.io.TaskScope;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Reads the last heartbeat of a member. Thread-safe. */
public final class HeartbeatReader {
  /** The content and the timestamp of a heartbeat. */
  public record Result(MemberStatus status, long firstEpoch, Instant time) {}

  private static final int RECORD_COUNT = 4;
  private static final int PAGE_BYTES = 2 << 20;

  private HeartbeatReader() {}

  /** Returns a future that is empty if none of the log's last records is a heartbeat. */
  public static CompletableFuture<Optional<Result>> readLastHeartbeat(LogReader reader) {
    return reader
        .getRange()
        .thenCompose(
            range ->
                reader.readRecords(
                    Math.max(
                        range.startSequenceInclusive(),
                        range.endSequenceExclusive() - RECORD_COUNT),
                    range.endSequenceExclusive(),
                    PAGE_BYTES))
        .thenApply(HeartbeatReader::findLastHeartbeat)
        .exceptionallyCompose(
            failure -> {
              Throwable cause = TaskScope.unwrapFailure(failure);
              return cause instanceof LogNotFoundException || cause instanceof TruncatedException
                  ? CompletableFuture.completedFuture(Optional.empty())
                  : CompletableFuture.failedFuture(cause);
            });
  }

  private static Optional<Result> findLastHeartbeat(List<LogRecord> records) {
    MessageAssembler assembler = new MessageAssembler();
    Result result = null;
    for (LogRecord record : records) {
      Message message = assembler.addRecord(record.payload());
      if (message != null && message.tag() == Heartbeat.TAG) {
        Heartbeat heartbeat = Heartbeat.decodeMessage(message);
        result =
            new Result(
                heartbeat.status(),
                heartbeat.firstEpoch(),
                Instant.ofEpochMilli(record.timestampMillis()));
      }
    }
    return Optional.ofNullable(result);
  }
}
