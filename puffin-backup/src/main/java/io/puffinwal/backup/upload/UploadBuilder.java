package io.puffinwal.backup.upload;

import static io.puffinwal.backup.format.LogVersion.MAX_CLOCK_ERROR_MILLIS;
import static java.util.Objects.requireNonNull;

import io.puffinwal.backup.format.LogTail;
import io.puffinwal.backup.format.LogVersion;
import io.puffinwal.backup.format.RecordFingerprint;
import io.puffinwal.backup.format.RunId;
import io.puffinwal.backup.format.RunWriter;
import io.puffinwal.backup.format.Shard;
import io.puffinwal.backup.format.StoredConsumer;
import io.puffinwal.backup.format.StoredRecord;
import io.puffinwal.backup.format.UploadHasher;
import io.puffinwal.backup.format.UploadSummary;
import io.puffinwal.client.LogChange;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Builds one upload from what a chain does not have yet, and dates it. Not thread-safe.
 *
 * <p>A restore to the time T takes the records and the versions that are dated at most T. No effect
 * may then lack its cause:
 *
 * <ul>
 *   <li>A record with a timestamp of at most T was accepted before T plus the clock error, and its
 *       cause was acknowledged earlier. The watermark is therefore the time of the consumer's
 *       progress minus that error.
 *   <li>The cause of a truncation or a deletion, such as a snapshot, has a timestamp of at most the
 *       time of that change plus the clock error. That sum is therefore the change's date.
 * </ul>
 */
final class UploadBuilder {
  private static final class PendingLog {
    final List<LogVersion> versions = new ArrayList<>();
    final List<LogRecord> records = new ArrayList<>();
    LogTail tail;

    PendingLog(LogTail tail) {
      this.tail = tail;
    }

    /** Adds {@code version}, unless it changes nothing. */
    void addVersion(LogVersion version) {
      if (!version.hasContentOf(tail.version())) {
        versions.add(version);
        tail = new LogTail(version, tail.lastRecord());
      }
    }
  }

  private final ChainEnd chain;
  private final long number;
  private final long lastChangeMillis;
  private final Map<String, PendingLog> logs = new TreeMap<>();
  private final Set<String> skippedLogNames = new TreeSet<>();
  private long watermarkMillis;
  private long earliestMillis;
  private List<StoredConsumer> consumers;

  /** {@code lastChangeMillis} is the greatest time of a change that the uploader has received. */
  UploadBuilder(ChainEnd chain, long lastChangeMillis) {
    this.chain = chain;
    this.lastChangeMillis = lastChangeMillis;
    number = chain.nextNumber();
    watermarkMillis = chain.summary().watermarkMillis();
    earliestMillis = chain.summary().earliestMillis();
    consumers = chain.summary().consumers();
  }

  void addPage(LogPage page) throws DiscontinuityException {
    PendingLog log =
        requireNonNull(findLog(page.logName()), "A log's creation precedes its pages.");
    skipRecords(page.logName(), log, page.records().getFirst().sequence());
    long endSequence = log.tail.getEndSequence();
    RecordFingerprint lastRecord = log.tail.lastRecord();
    for (LogRecord record : page.records()) {
      if (record.sequence() >= endSequence) {
        log.records.add(record);
      } else if (record.sequence() <= lastRecord.sequence()
          && !mayPrecedeCreation(record, log.tail)
          && lastRecord.contradictsRecord(record)) {
        throw new DiscontinuityException(
            "The cluster has lost records that the backup has, and has reused their sequences: log=%s sequence=%d storedEndSequence=%d."
                .formatted(page.logName(), record.sequence(), endSequence));
      }
    }
    if (page.getEndSequence() > endSequence) {
      log.tail =
          new LogTail(
              log.tail.version(), RecordFingerprint.computeFingerprint(page.records().getLast()));
    }
  }

  void addChange(LogChange change) throws DiscontinuityException {
    PendingLog log = findLog(change.logName());
    log = log == null ? createLog(change) : log;
    skipRecords(change.logName(), log, change.nextSequence());
    LogVersion last = log.tail.version();
    // Another instance may have stored a later state.
    if (change.epoch() < last.epoch() || (change.epoch() == last.epoch() && last.isDeleted())) {
      return;
    }
    boolean isDeleted = change.kind() == LogChange.Kind.DELETED;
    if (last.isDeleted() && !isDeleted) {
      log.addVersion(
          new LogVersion(
              number,
              Math.max(last.timeMillis(), getCreationMillis()),
              /* isDeleted= */ false,
              change.epoch(),
              change.tokenOffset(),
              last.firstSequence(),
              last.truncationPoint(),
              last.cursors()));
    }
    // A repeated deletion changes only the epoch, and must not delay the creation that follows it.
    boolean isRepeated =
        isDeleted && last.isDeleted() && change.truncationPoint() == last.truncationPoint();
    long timeMillis =
        Math.max(
            last.timeMillis(),
            isRepeated ? getCreationMillis() : change.timeMillis() + MAX_CLOCK_ERROR_MILLIS);
    Map<Long, Long> cursors = new HashMap<>(last.cursors());
    for (StoredConsumer consumer : consumers) {
      // R26: a deletion waits for every consumer.
      if (isDeleted && consumer.holdsLog(change.logName())) {
        cursors.put(consumer.id(), change.nextSequence());
      }
    }
    log.addVersion(
        new LogVersion(
            number,
            timeMillis,
            isDeleted,
            change.epoch(),
            change.tokenOffset(),
            last.firstSequence(),
            Math.max(last.truncationPoint(), change.truncationPoint()),
            Map.copyOf(cursors)));
  }

  /**
   * Returns the logs that continue beyond the chain's end. That is right only if the backup has not
   * committed the records between.
   */
  Set<String> getSkippedLogNames() {
    return skippedLogNames;
  }

  /**
   * States that the added events include everything that was acknowledged before {@code
   * progressMillis}.
   *
   * @param tracker has a list of the consumers that was read after that time
   * @return false if the chain has a later watermark already
   */
  boolean advanceWatermark(long progressMillis, ConsumerTracker tracker) {
    long previousMillis = watermarkMillis;
    if (progressMillis - MAX_CLOCK_ERROR_MILLIS <= previousMillis) {
      return false;
    }
    watermarkMillis = progressMillis - MAX_CLOCK_ERROR_MILLIS;
    consumers = tracker.computeConsumers(consumers, previousMillis, watermarkMillis);
    return true;
  }

  /** Dates {@code sample} like a change, because a consumer's output precedes its commit. */
  void addCursors(String logName, CursorSampler.Sample sample) {
    PendingLog log = requireNonNull(findLog(logName));
    LogVersion last = log.tail.version();
    Map<Long, Long> cursors = new HashMap<>();
    for (StoredConsumer consumer : consumers) {
      long cursor =
          Math.max(
              last.cursors().getOrDefault(consumer.id(), -1L),
              sample.cursors().getOrDefault(consumer.id(), -1L));
      if (cursor >= 0) {
        cursors.put(consumer.id(), cursor);
      }
    }
    log.addVersion(
        new LogVersion(
            number,
            Math.max(last.timeMillis(), sample.timeMillis() + MAX_CLOCK_ERROR_MILLIS),
            last.isDeleted(),
            last.epoch(),
            last.tokenOffset(),
            last.firstSequence(),
            last.truncationPoint(),
            Map.copyOf(cursors)));
  }

  /** Stores the upload. Returns the chain's new end, or null if the number is in use. */
  @Nullable ChainEnd publishUpload(Shard shard) throws IOException {
    logs.values().removeIf(log -> log.versions.isEmpty() && log.records.isEmpty());
    var hasher = new UploadHasher();
    long recordCount = chain.summary().recordCount();
    long payloadBytes = chain.summary().payloadBytes();
    long expectedBytes =
        logs.values().stream()
            .flatMap(log -> log.records.stream())
            .mapToLong(RunWriter::estimateBytes)
            .sum();
    try (var writer =
        new RunWriter(shard, new RunId(number, number), Integer.MAX_VALUE, expectedBytes)) {
      for (Map.Entry<String, PendingLog> entry : logs.entrySet()) {
        PendingLog log = entry.getValue();
        log.versions.forEach(version -> hasher.addVersion(entry.getKey(), version));
        for (LogRecord record : log.records) {
          var stored = new StoredRecord(number, record);
          hasher.addRecord(entry.getKey(), stored);
          writer.addRecord(stored);
          payloadBytes += record.payload().length;
        }
        recordCount += log.records.size();
        writer.finishLog(entry.getKey(), log.tail, log.versions);
      }
      String previousHash = chain.summary().hash();
      UploadSummary summary =
          hasher.finishUpload(
              previousHash,
              new UploadSummary(
                  watermarkMillis, earliestMillis, recordCount, payloadBytes, consumers, ""));
      if (!writer.publishRun(previousHash, List.of(summary))) {
        return null;
      }
      logs.forEach((name, log) -> chain.tails().put(name, log.tail));
      return new ChainEnd(number + 1, summary, chain.tails());
    }
  }

  /** The next creation's timestamps may be lower than that of {@code record}. */
  private static boolean mayPrecedeCreation(LogRecord record, LogTail tail) {
    return record.sequence()
            < Math.min(tail.version().truncationPoint(), tail.lastRecord().sequence())
        && record.epoch() < tail.lastRecord().epoch();
  }

  private @Nullable PendingLog findLog(String name) {
    return logs.computeIfAbsent(
        name,
        _ -> {
          LogTail tail = chain.tails().get(name);
          return tail == null ? null : new PendingLog(tail);
        });
  }

  /**
   * A new log was created after the chain's last progress, so a restore to any later time has it.
   */
  private long getCreationMillis() {
    return isFirstCopy() ? 0 : chain.summary().watermarkMillis() + MAX_CLOCK_ERROR_MILLIS;
  }

  private PendingLog createLog(LogChange change) {
    // An import creates a log above sequence 0. A greater start is a skip like any other.
    long sequence = change.truncationPoint();
    var version =
        new LogVersion(
            number,
            getCreationMillis(),
            change.kind() == LogChange.Kind.DELETED,
            change.epoch(),
            change.tokenOffset(),
            sequence,
            sequence,
            Map.of());
    if (sequence > 0) {
      recordSkip(change.logName());
    }
    var log = new PendingLog(new LogTail(version, RecordFingerprint.NONE));
    log.versions.add(version);
    logs.put(change.logName(), log);
    return log;
  }

  /**
   * Continues {@code log} at {@code sequence}. R26: the consumer skips only what was truncated
   * before its registration, which the first watermark has passed, and what it has committed.
   */
  private void skipRecords(String name, PendingLog log, long sequence)
      throws DiscontinuityException {
    if (sequence <= log.tail.getEndSequence()) {
      return;
    }
    if (!isFirstCopy()) {
      throw DiscontinuityException.describeGap(name, log.tail.getEndSequence(), sequence);
    }
    recordSkip(name);
    LogVersion last = log.tail.version();
    log.addVersion(
        new LogVersion(
            number,
            last.timeMillis(),
            last.isDeleted(),
            last.epoch(),
            last.tokenOffset(),
            sequence,
            sequence,
            last.cursors()));
  }

  private void recordSkip(String logName) {
    skippedLogNames.add(logName);
    if (isFirstCopy()) {
      // A truncation that preceded the backup is in every restore, so its cause must be too.
      earliestMillis = Math.max(earliestMillis, lastChangeMillis + MAX_CLOCK_ERROR_MILLIS);
    }
  }

  private boolean isFirstCopy() {
    return chain.summary().watermarkMillis() == 0;
  }
}
