package io.puffinwal.simulation.statement;

import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.simulation.runtime.Violation.Invariant;
import io.puffinwal.simulation.statement.RunContext.Application;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The successive instances of one consumer in one process. Together they must receive the
 * predecessor of each record, and without a rollback no record whose commit was acknowledged.
 */
final class ChainedConsumer {
  private final RunContext context;
  private final Application application;
  private final String name;
  private final boolean checksPredecessors;
  private final Set<Long> receivedIds = new HashSet<>(Set.of(ChainedRecord.NO_ID));
  private final Set<Long> committedIds = new HashSet<>();

  /** An instance may commit the pages of an earlier one, even after the loss of their records. */
  private final List<LogPage> uncommittedPages = new ArrayList<>();

  private final double commitChance;
  private final double constructedCommitChance;
  private final double restartChance;
  private final double maxDelayMillis;
  private boolean isRegistered;
  private final Set<String> failures = new HashSet<>();

  /** {@code checksPredecessors} requires that the registration precedes every truncation. */
  ChainedConsumer(
      RunContext context, Application application, String name, boolean checksPredecessors) {
    this.context = context;
    this.application = application;
    this.name = name;
    this.checksPredecessors = checksPredecessors;
    commitChance = context.random.pickInt(5, 50, 100) / 100.0;
    constructedCommitChance = context.random.pickInt(0, 0, 50) / 100.0;
    restartChance = context.random.pickInt(0, 2, 20) / 100.0;
    maxDelayMillis = context.random.pickInt(10, 300, 5000);
  }

  boolean isRegistered() {
    return isRegistered;
  }

  boolean hasReceived(long recordId) {
    return receivedIds.contains(recordId);
  }

  /** Returns true if a failure has told the operator to skip records of {@code logName}. */
  boolean needsSkip(String logName) {
    String command = "'puffin consumer skip %s %s'".formatted(name, logName);
    return failures.stream().anyMatch(failure -> failure.contains(command));
  }

  void startInstance() {
    Set<Long> excludedIds = Set.copyOf(committedIds);
    context.handleResult(
        application.client().openConsumer(name, "log"),
        instance -> {
          isRegistered = true;
          pollPages(instance, excludedIds);
        },
        this::handleFailure);
  }

  private void handleFailure(Throwable failure) {
    context.checkFailure("consumer " + name, failure);
    failures.add(failure.toString());
    context.scheduleTask(application, 3000, this::startInstance);
  }

  private void pollPages(LogConsumer instance, Set<Long> excludedIds) {
    context.handleResult(
        instance.pollPages(Duration.ofSeconds(1)),
        pages -> {
          pages.forEach(page -> checkPage(page, excludedIds));
          if (context.random.drawChance(constructedCommitChance)) {
            commitPages(
                instance, pages, pages.stream().map(ChainedConsumer::constructPage).toList());
          } else {
            uncommittedPages.addAll(pages);
          }
          if (context.random.drawChance(commitChance)) {
            List<LogPage> ownPages = List.copyOf(uncommittedPages);
            uncommittedPages.clear();
            commitPages(instance, ownPages, ownPages);
          }
          if (!context.isQuiescent && context.random.drawChance(restartChance)) {
            instance.close();
            context.scheduleTask(application, 10_000, this::startInstance);
          } else {
            context.scheduleTask(
                application, maxDelayMillis, () -> pollPages(instance, excludedIds));
          }
        },
        failure -> {
          instance.close();
          handleFailure(failure);
        });
  }

  private void checkPage(LogPage page, Set<Long> excludedIds) {
    for (LogRecord record : page.records()) {
      ChainedRecord chained = ChainedRecord.decode(record);
      String values =
          "consumer=%s log=%s record=%s payload=%s"
              .formatted(name, page.logName(), record, chained);
      context.scheduler.writeTrace("received:", values);
      context.require(
          !checksPredecessors || hasReceived(chained.predecessorId()),
          Invariant.NO_SKIPPED_RECORD,
          "A consumer has skipped a record: " + values);
      context.require(
          context.rollbackCount > 0 || !excludedIds.contains(chained.id()),
          Invariant.HARMLESS_TRUE_STATEMENT,
          "A committed record is delivered again after true statements: " + values);
      receivedIds.add(chained.id());
    }
  }

  /** Returns a page that has only the end of {@code page}. */
  private static LogPage constructPage(LogPage page) {
    return new LogPage(
        page.logName(), List.of(new LogRecord(page.getEndSequence() - 1, 0, new byte[0])));
  }

  private void commitPages(LogConsumer instance, List<LogPage> pages, List<LogPage> arguments) {
    context.handleResult(
        instance.commitPages(arguments),
        _ ->
            pages.stream()
                .flatMap(page -> page.records().stream())
                .forEach(record -> committedIds.add(ChainedRecord.decode(record).id())),
        _ -> {});
  }

  @Override
  public String toString() {
    return "consumer=%s process=%s".formatted(name, application.process());
  }
}
