package io.puffinwal.cli.export;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.puffinwal.backup.Backup;
import io.puffinwal.cli.export.ExportLine.ConsumerLine;
import io.puffinwal.cli.export.ExportLine.CursorLine;
import io.puffinwal.cli.export.ExportLine.Header;
import io.puffinwal.cli.export.ExportLine.Problem;
import io.puffinwal.cli.export.ExportLine.RecordLine;
import io.puffinwal.cli.export.ExportLine.Trailer;
import io.puffinwal.console.CommandException;
import io.puffinwal.protocol.ConsumerName;
import io.puffinwal.protocol.LogName;
import io.puffinwal.restore.RestoreSource;
import io.puffinwal.restore.SourceConsumer;
import io.puffinwal.restore.SourceLog;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The logs and consumers of an export that has been read and checked to its end. Thread-safe. */
public final class ExportFile implements RestoreSource, AutoCloseable {
  /**
   * What to read, and which exports to accept.
   *
   * @param logPrefix selects the logs, and the consumers that can follow one of them
   * @param acceptsUnverified whether the trailer may be missing
   * @param acceptsIncomplete whether the export may have reported problems
   * @param tempDirectory receives a copy of the selected records until {@link #close}
   */
  public record Options(
      String logPrefix, boolean acceptsUnverified, boolean acceptsIncomplete, Path tempDirectory) {}

  private static final int MAX_PRINTED_PROBLEM_COUNT = 10;

  private final Options options;
  private final RecordSpool spool;
  private final Map<String, SpooledLog> logsByName = new LinkedHashMap<>();
  private final Map<String, ConsumerLine> consumersByName = new LinkedHashMap<>();
  private final Map<String, Map<String, Long>> cursorsByConsumerName = new HashMap<>();

  /** The consumers with a cursor in an internal log, selected or not. */
  private final Set<String> internalLogConsumerNames = new HashSet<>();

  private final List<String> firstProblems = new ArrayList<>();
  private @Nullable Header header;
  private @Nullable SpooledLog currentLog;
  private long problemCount;
  private long uncommittedRecordCount;
  private long skippedRecordCount;

  private ExportFile(Options options) throws IOException {
    this.options = options;
    spool = new RecordSpool(options.tempDirectory);
  }

  /**
   * Reads all of {@code input}, whose {@code inputName} appears in errors.
   *
   * @throws CommandException if the input is invalid, or {@code options} do not accept it
   */
  public static ExportFile readExport(InputStream input, String inputName, Options options)
      throws IOException {
    var file = new ExportFile(options);
    try {
      file.readLines(new ExportReader(input, inputName), inputName);
      return file;
    } catch (IOException | RuntimeException e) {
      file.close();
      throw e;
    }
  }

  /** Returns true if a log can be under both {@code logPrefix} and {@code otherPrefix}. */
  public static boolean arePrefixesOverlapping(String logPrefix, String otherPrefix) {
    return logPrefix.startsWith(otherPrefix) || otherPrefix.startsWith(logPrefix);
  }

  private void readLines(ExportReader reader, String inputName) throws IOException {
    // A changed file or a failed export explains an invalid line, so those are reported first.
    CommandException lineFailure = null;
    for (ExportLine line = reader.readLine(); line != null; line = reader.readLine()) {
      try {
        if (lineFailure == null || line instanceof Problem) {
          addLine(line);
        }
      } catch (IllegalArgumentException e) {
        lineFailure = reader.createLineFailure(String.valueOf(e.getMessage()));
      }
    }
    if (!reader.isVerified() && !options.acceptsUnverified) {
      throw new CommandException(
          (header != null
                      ? "%s has no trailer, so it was cut or its export was interrupted."
                      : "%s has no header or trailer, like an export of version 0.3, so it may be cut, changed or from a failed export.")
                  .formatted(inputName)
              + " Export the directories again. To import it as it is, pass --accept-unverified; the sequences of missing records are then assigned again.");
    }
    if (problemCount > 0 && !options.acceptsIncomplete) {
      throw new CommandException(
          "the export of %s had failed with problemCount=%d:\n  %s\nExport again with the missing directories. To import it as it is, pass --accept-incomplete; the sequences of missing records are then assigned again."
              .formatted(inputName, problemCount, String.join("\n  ", firstProblems)));
    }
    if (lineFailure != null) {
      throw lineFailure;
    }
    if (logsByName.isEmpty() && !options.logPrefix.isEmpty()) {
      throw new CommandException(
          "%s has no log with prefix=%s".formatted(inputName, options.logPrefix));
    }
    skippedRecordCount +=
        logsByName.values().stream().mapToLong(SpooledLog::getIncompleteBatchCount).sum();
    spool.flushRecords();
  }

  private void addLine(ExportLine line) throws IOException {
    switch (line) {
      case Header newHeader -> header = newHeader;
      case ConsumerLine consumer -> addConsumer(consumer);
      case CursorLine cursor -> addCursor(cursor);
      case RecordLine record -> addRecord(record);
      case Problem problem -> {
        if (problemCount++ < MAX_PRINTED_PROBLEM_COUNT) {
          firstProblems.add(problem.description());
        }
      }
      case Trailer _ -> throw new IllegalStateException("The reader consumes the trailer");
    }
  }

  private void addConsumer(ConsumerLine consumer) {
    var _ = ConsumerName.of(consumer.name(), consumer.logPrefix());
    if (arePrefixesOverlapping(consumer.logPrefix(), options.logPrefix)
        && consumersByName.put(consumer.name(), consumer) != null) {
      throw new IllegalArgumentException(
          "consumer=%s is listed twice, as after a fork that registered it with two prefixes. Rename one in this line and in its cursors, remove the trailer, and pass --accept-unverified"
              .formatted(consumer.name()));
    }
  }

  private void addCursor(CursorLine cursor) {
    if (LogName.of(cursor.log()).isInternal()) {
      internalLogConsumerNames.add(cursor.consumer());
    }
    if (cursor.log().startsWith(options.logPrefix)) {
      if (!consumersByName.containsKey(cursor.consumer())) {
        throw new IllegalArgumentException(
            "no earlier line registers consumer=" + cursor.consumer());
      }
      cursorsByConsumerName
          .computeIfAbsent(cursor.consumer(), _ -> new HashMap<>())
          .put(cursor.log(), cursor.sequence());
    }
  }

  private void addRecord(RecordLine line) throws IOException {
    if (!line.log().startsWith(options.logPrefix)) {
      return;
    } else if (line.sequence() == null && options.acceptsIncomplete) {
      skippedRecordCount++;
      return;
    } else if (line.sequence() == null) {
      throw new IllegalArgumentException(
          "a record of log=%s has no sequence. --accept-incomplete skips such records"
              .formatted(line.log()));
    }
    SpooledLog log = logsByName.get(line.log());
    if (log != null && log != currentLog) {
      throw new IllegalArgumentException(
          "the lines of log=%s are not consecutive".formatted(line.log()));
    }
    if (log != null && options.acceptsIncomplete && log.hasTruncatedGapBefore(line)) {
      SourceLog skipped = log.toSourceLog();
      skippedRecordCount +=
          skipped.endSequence() - skipped.firstSequence() + log.getIncompleteBatchCount();
      log = null;
    }
    if (log == null) {
      log = new SpooledLog(line, spool.getEndOffset());
      logsByName.put(line.log(), log);
      currentLog = log;
    }
    log.addLine(line);
    if (line.payloadBase64() != null) {
      spool.appendRecord(line.payloadBase64(), line.timestampMillis(), line.endsBatch());
      uncommittedRecordCount += line.committed() || line.truncated() ? 0 : 1;
    }
  }

  /** Returns null for an export of version 0.3. */
  public @Nullable Header findHeader() {
    return header;
  }

  /** Returns the number of selected records whose commit the export does not prove. */
  public long getUncommittedRecordCount() {
    return uncommittedRecordCount;
  }

  /**
   * Returns the number of records without a sequence, of truncated ones before a gap, and of those
   * in a batch that the input has cut.
   */
  public long getSkippedRecordCount() {
    return skippedRecordCount;
  }

  @Override
  public List<SourceLog> listLogs() {
    return logsByName.values().stream().map(SpooledLog::toSourceLog).toList();
  }

  @Override
  public List<SourceConsumer> listConsumers() {
    return consumersByName.values().stream()
        .map(
            consumer ->
                new SourceConsumer(
                    consumer.name(),
                    consumer.logPrefix(),
                    consumer.principal(),
                    consumer.expired(),
                    includesInternalLogs(consumer),
                    requireNonNullElse(
                        consumer.exemptFromCap(), Backup.isBackupConsumer(consumer.name())),
                    cursorsByConsumerName.getOrDefault(consumer.name(), Map.of())))
        .toList();
  }

  /** Returns the unexpired consumers whose flags the file does not state, as in version 0.4.0. */
  public List<String> listConsumersWithUnknownFlags() {
    return consumersByName.values().stream()
        .filter(consumer -> !consumer.expired() && consumer.exemptFromCap() == null)
        .map(ConsumerLine::name)
        .filter(name -> !Backup.isBackupConsumer(name))
        .toList();
  }

  /**
   * An export has cursors only in the logs that a consumer holds, so they prove an unstated flag.
   */
  private boolean includesInternalLogs(ConsumerLine consumer) {
    return requireNonNullElse(
        consumer.includesInternalLogs(),
        consumer.logPrefix().isEmpty() && internalLogConsumerNames.contains(consumer.name()));
  }

  @Override
  public RecordReader openRecords(SourceLog log, long startSequence) throws IOException {
    RecordReader reader =
        spool.openReader(requireNonNull(logsByName.get(log.name())).getSpoolOffset());
    for (long sequence = log.firstSequence(); sequence < startSequence; sequence++) {
      var _ = reader.readRecord();
    }
    return reader;
  }

  @Override
  public void close() throws IOException {
    spool.close();
  }
}
