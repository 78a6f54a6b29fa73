package io.puffinwal.cli.backup;

import io.puffinwal.backup.Backup;
import io.puffinwal.backup.RestorePoint;
import io.puffinwal.backup.store.DamagedObjectException;
import io.puffinwal.backup.store.ObjectStore;
import io.puffinwal.cli.admin.ClusterRestoreAdmin;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.console.ClientOptions;
import io.puffinwal.console.CommandException;
import io.puffinwal.console.ConfirmationOptions;
import io.puffinwal.console.ExitCodes;
import io.puffinwal.console.Table;
import io.puffinwal.restore.RestoreSettings;
import io.puffinwal.restore.Restorer;
import io.puffinwal.restore.SourceConsumer;
import io.puffinwal.restore.SourceLog;
import java.io.IOException;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "restore",
    description = {
      "Restore the logs and consumers of a backup as they were at one time.",
      "Changes nothing unless each existing log is a prefix of the restored one. Repeating it with"
          + " the same time continues an interrupted restore."
    },
    footer = {
      "%nExamples:",
      "  puffin backup restore --store s3://bucket/ledger --yes",
      "  puffin backup restore --store s3://bucket/ledger --until 2027-01-08T09:30:00+01:00"
    })
final class RestoreCommand implements Callable<Integer> {
  record LogResult(String log, long startSequence, long endSequence, String completeThrough) {}

  record Result(int timeline, String time, List<LogResult> logs, List<String> consumers) {}

  @Option(
      names = "--until",
      paramLabel = "TIME",
      description = "The time to restore, such as 2027-01-08T08:30:00Z. Default: the watermark.")
  private @Nullable Instant time;

  @Option(
      names = "--prefix",
      paramLabel = "TEXT",
      description = "Restore only these logs, with their snapshots and consumers.")
  private String prefix = "";

  @Mixin private StoreOptions storeOptions;
  @Mixin private ConfirmationOptions confirmationOptions;
  @Mixin private ClientOptions clientOptions;

  @Override
  public Integer call() throws IOException {
    try (ObjectStore store = storeOptions.openStore();
        var admin = new ClusterRestoreAdmin(clientOptions)) {
      Backup backup = storeOptions.openBackup(store);
      RestorePoint point = planRestore(backup);
      try (PuffinClient client = clientOptions.createClientBuilder().build()) {
        backup.checkRestoreTarget(client);
      }
      long recordCount =
          point.listLogs().stream().mapToLong(log -> log.endSequence() - log.firstSequence()).sum();
      String plan =
          "%d logs with %d records as of %s"
              .formatted(countLogs(point), recordCount, point.getTime());
      for (String logName : point.listLogsWithFutureChanges()) {
        System.err.printf(
            "The backup has dated a change far after its upload, as 0.4.0 did after a clock jump. The restored log may lack a truncation, a deletion or a new creation: log=%s%n",
            logName);
      }
      for (String logName : point.listLogsWithUnusableSnapshots()) {
        System.err.printf(
            "warning: the restored range of a log does not contain its owner group's snapshot, because records are dated after the restored time. The group will refuse the log. Try another --until: log=%s%n",
            logName);
      }
      confirmationOptions.confirmChange(
          () -> "This restores %s into %s.".formatted(plan, clientOptions.getEndpoints()));
      System.err.printf(
          "Restoring %s. After an interruption, repeat the command with --until %s.%n",
          plan, point.getTime());
      try (var _ =
          new ProgressPrinter(
              () ->
                  "Restored %d of %d records".formatted(point.getReadRecordCount(), recordCount))) {
        new Restorer(point, admin, new RestoreSettings(clientOptions.getTimeout(), false))
            .restoreSource(clientOptions.createClientBuilder());
      }
      System.err.printf(
          "The cluster has a new history. Back it up to a new store, or to this one with 'backup start --timeline %d'.%n",
          Backup.listTimelines(store).getLast() + 1);
      Result result = computeResult(backup, point);
      clientOptions.printResult(result, () -> formatTable(result));
    }
    return ExitCodes.SUCCESS;
  }

  private RestorePoint planRestore(Backup backup) throws IOException {
    try (var _ = new ProgressPrinter(() -> "Reading the backup's index")) {
      RestorePoint point = backup.planRestore(time, prefix);
      if (countLogs(point) == 0 && !prefix.isEmpty()) {
        throw new CommandException(
            "the backup has no log with that prefix at that time: prefix=%s time=%s"
                .formatted(prefix, point.getTime()));
      }
      return point;
    } catch (DamagedObjectException e) {
      throw new CommandException(
          e.getMessage()
              + ". Replace it with a copy, or move it out of the store to restore an earlier time.");
    }
  }

  private static long countLogs(RestorePoint point) {
    return point.listLogs().stream().filter(log -> !log.isDeleted()).count();
  }

  private static Result computeResult(Backup backup, RestorePoint point) {
    String timeText = point.getTime().toString();
    return new Result(
        backup.getTimeline(),
        timeText,
        point.listLogs().stream()
            .filter(log -> !log.isDeleted())
            .sorted(Comparator.comparing(SourceLog::name))
            .map(
                log ->
                    new LogResult(log.name(), log.truncationPoint(), log.endSequence(), timeText))
            .toList(),
        point.listConsumers().stream().map(SourceConsumer::name).toList());
  }

  private static Table formatTable(Result result) {
    var table = new Table("LOG", "START", "END", "COMPLETE THROUGH");
    result.logs.forEach(
        log -> table.addRow(log.log, log.startSequence, log.endSequence, log.completeThrough));
    return table;
  }
}
