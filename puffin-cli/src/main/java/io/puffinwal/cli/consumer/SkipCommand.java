package io.puffinwal.cli.consumer;

import io.puffinwal.client.ConsumerCursor;
import io.puffinwal.client.ConsumerInfo;
import io.puffinwal.client.ConsumerOptions;
import io.puffinwal.client.EventConsumer;
import io.puffinwal.client.LogDescription;
import io.puffinwal.client.LogDescription.Replica;
import io.puffinwal.client.LogDescription.ReplicaStatus;
import io.puffinwal.client.LogDescription.Segment;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.console.ClientOptions;
import io.puffinwal.console.CommandException;
import io.puffinwal.console.ConfirmationOptions;
import io.puffinwal.console.ExitCodes;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "skip",
    description =
        "Move a consumer's cursor in one log past a closed segment whose records no zone has.",
    footer = {"%nExample:", "  puffin consumer skip warehouse ledger/42 --yes"})
final class SkipCommand implements Runnable {
  record Result(String consumer, String log, long startSequence, long endSequence) {}

  @Parameters(index = "0", paramLabel = "NAME", description = "The consumer's name.")
  private String name;

  @Parameters(index = "1", paramLabel = "LOG", description = "The log in which it waits.")
  private String logName;

  @Mixin private ClientOptions clientOptions;
  @Mixin private ConfirmationOptions confirmationOptions;

  @Override
  public void run() {
    try (PuffinClient client = clientOptions.createClientBuilder().build()) {
      ConsumerInfo info =
          client.listConsumers().join().stream()
              .filter(each -> each.name().equals(name) && logName.startsWith(each.logPrefix()))
              .findFirst()
              .orElseThrow(this::createUnknownConsumerException);
      long cursor =
          client.listLogCursors(logName).join().stream()
              .filter(each -> each.consumerName().equals(name))
              .mapToLong(ConsumerCursor::sequence)
              .findFirst()
              .orElseThrow(this::createUnknownConsumerException);
      long endSequence = findLostEnd(client.describeLog(logName).join(), cursor);
      confirmationOptions.confirmChange(
          () ->
              "Consumer '%s' will never receive the records [%d, %d) of log '%s', even if a disk with them returns."
                  .formatted(name, cursor, endSequence, logName));
      // An instance without slots reads nothing.
      try (EventConsumer consumer =
          client.openEventConsumer(name, info.logPrefix(), ConsumerOptions.DEFAULT).join()) {
        var lastRecord = new LogRecord(endSequence - 1, 0, new byte[0]);
        consumer.commitEvents(List.of(new LogPage(logName, List.of(lastRecord)))).join();
      }
      clientOptions.printResult(
          new Result(name, logName, cursor, endSequence),
          () ->
              "Consumer '%s' continues log '%s' at sequence %d. Restart its instances."
                  .formatted(name, logName, endSequence));
    }
  }

  /**
   * Returns the end of the closed segment that contains {@code cursor}, which is never inside a
   * batch. Throws unless the voter of every zone lacks records of that segment.
   */
  static long findLostEnd(LogDescription log, long cursor) {
    Segment segment =
        log.segments().stream()
            .limit(Math.max(0, log.segments().size() - 1))
            .filter(
                each ->
                    each.startSequenceInclusive() <= cursor && cursor < each.endSequenceExclusive())
            .findFirst()
            .orElseThrow(
                () -> createRefusal(log, cursor, "the cursor is in no listed, closed segment"));
    for (Replica replica : segment.replicas()) {
      if (replica.status() != ReplicaStatus.VOTER) {
        throw createRefusal(
            log,
            cursor,
            "node %s is %s, and may have the records"
                .formatted(replica.nodeId(), replica.status()));
      }
      if (!replica.lacksRecords(segment.endSequenceExclusive())) {
        throw createRefusal(log, cursor, "node %s has the records".formatted(replica.nodeId()));
      }
    }
    return segment.endSequenceExclusive();
  }

  private static CommandException createRefusal(LogDescription log, long cursor, String problem) {
    return new CommandException(
        ExitCodes.FAILURE,
        "nothing was skipped, because %s: log=%s cursor=%d. See 'puffin log describe'."
            .formatted(problem, log.name(), cursor));
  }

  private CommandException createUnknownConsumerException() {
    return new CommandException(
        ExitCodes.FAILURE,
        "the consumer does not follow the log: consumer=%s log=%s. See 'puffin consumer list'."
            .formatted(name, logName));
  }
}
