package io.puffinwal.backup.read;

import io.puffinwal.backup.format.Block;
import io.puffinwal.backup.format.LogIndex;
import io.puffinwal.backup.format.LogTail;
import io.puffinwal.backup.format.LogVersion;
import io.puffinwal.backup.format.Manifest;
import io.puffinwal.backup.format.RecordFingerprint;
import io.puffinwal.backup.format.StoredRecord;
import io.puffinwal.backup.format.UploadHasher;
import io.puffinwal.backup.format.UploadSummary;
import io.puffinwal.backup.store.DamagedObjectException;
import io.puffinwal.client.LogRecord;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads every byte of one run, and recomputes its index and its hashes. Not thread-safe. */
public final class RunVerifier {
  private static final int WINDOW_BYTES = 4 << 20;

  /** Receives what has been read. A repeated verification repeats the calls. */
  public interface Listener {
    void handleBlock(long sizeBytes);

    /** {@code watermarkMillis} is that of the shard before the upload of {@code record}. */
    default void handleRecord(String logName, LogRecord record, long watermarkMillis) {}
  }

  private final Manifest manifest;
  private final UploadSummary previousUpload;
  private final Listener listener;
  private final RunScanner scanner;

  /** By upload. A base lacks the content of its uploads, and has none. */
  private final List<UploadHasher> hashers;

  private final int[] partSizes;

  private RunVerifier(Manifest manifest, UploadSummary previousUpload, Listener listener) {
    this.manifest = manifest;
    this.previousUpload = previousUpload;
    this.listener = listener;
    scanner = new RunScanner(manifest, WINDOW_BYTES);
    partSizes = new int[manifest.partCount() + 1];
    hashers =
        Stream.generate(UploadHasher::new)
            .limit(manifest.id().isBase() ? 0 : manifest.uploads().size())
            .toList();
  }

  /**
   * Throws {@link DamagedObjectException} unless the run is intact and follows {@code previous}
   * with its {@code previousTails}. A base follows nothing.
   */
  public static void verifyRun(
      Manifest manifest,
      UploadSummary previous,
      Map<String, LogTail> previousTails,
      Listener listener)
      throws IOException {
    var verifier = new RunVerifier(manifest, previous, listener);
    String previousName = "";
    for (LogIndex log : manifest.logs()) {
      verifier.checkIndex(log.name().compareTo(previousName) > 0, log.name());
      verifier.verifyLog(log, manifest.id().isBase() ? null : previousTails.get(log.name()));
      previousName = log.name();
    }
    verifier.verifySizes();
    if (!manifest.id().isBase()) {
      verifyLink(previous, manifest);
      verifier.verifyHashes();
    }
    if (!manifest.id().isUpload()) {
      for (String name : previousTails.keySet()) {
        verifier.checkIndex(manifest.findLog(name) != null, name);
      }
    }
  }

  static void verifyLink(UploadSummary previous, Manifest manifest) throws DamagedObjectException {
    if (!manifest.previousHash().equals(previous.hash())) {
      throw new BrokenChainException(
          manifest.getKey(), "does not continue the hash of its predecessor");
    }
  }

  private void verifyLog(LogIndex log, @Nullable LogTail previous) throws IOException {
    LogVersion version = previous == null ? null : previous.version();
    for (LogVersion next : log.versions()) {
      if (!hashers.isEmpty()) {
        int index = getUploadIndex(log, next.uploadNumber());
        hashers.get(index).addVersion(log.name(), next);
        checkIndex(version == null || mayFollow(next, version, getUploadBefore(index)), log.name());
      }
      version = next;
    }
    RecordFingerprint lastRecord =
        previous != null
            ? previous.lastRecord()
            : hashers.isEmpty() ? log.tail().lastRecord() : RecordFingerprint.NONE;
    long nextSequence = hashers.isEmpty() ? log.getStartSequence() : lastRecord.sequence() + 1;
    for (Block block : log.blocks()) {
      boolean followsGap =
          block.startSequence() > nextSequence
              && block.startSequence() <= log.tail().version().firstSequence();
      checkIndex(block.startSequence() == nextSequence || followsGap, log.name());
      checkIndex(block.offset() == partSizes[block.partIndex()], log.name());
      partSizes[block.partIndex()] += block.sizeBytes();
      List<StoredRecord> records = scanner.readBlock(block);
      for (StoredRecord record : hashers.isEmpty() ? List.<StoredRecord>of() : records) {
        int index = getUploadIndex(log, record.uploadNumber());
        hashers.get(index).addRecord(log.name(), record);
        listener.handleRecord(
            log.name(), record.record(), getUploadBefore(index).watermarkMillis());
      }
      lastRecord = RecordFingerprint.computeFingerprint(records.getLast().record());
      nextSequence = block.endSequence();
      listener.handleBlock(block.sizeBytes());
    }
    checkIndex(version != null && log.tail().equals(new LogTail(version, lastRecord)), log.name());
  }

  /**
   * Checks what every uploader guarantees. A hash fixes neither the order of versions from
   * different uploads, nor what a later upload states about earlier times.
   */
  private static boolean mayFollow(LogVersion next, LogVersion version, UploadSummary previous) {
    return next.uploadNumber() >= version.uploadNumber()
        && next.timeMillis() >= version.timeMillis()
        && next.epoch() >= version.epoch()
        && next.truncationPoint() >= version.truncationPoint()
        && (next.firstSequence() == version.firstSequence() || previous.watermarkMillis() == 0);
  }

  private static boolean mayFollow(UploadSummary next, UploadSummary previous) {
    return next.watermarkMillis() >= previous.watermarkMillis()
        && (next.earliestMillis() == previous.earliestMillis() || previous.watermarkMillis() == 0);
  }

  private void verifySizes() throws IOException {
    for (int partIndex = 0; partIndex < partSizes.length; partIndex++) {
      String key = manifest.getPartKey(partIndex);
      long sizeBytes = (long) manifest.getPartOffset(partIndex) + partSizes[partIndex];
      if (manifest.shard().store().readRange(key, Math.max(0, sizeBytes - 1), 2).length != 1) {
        throw new DamagedObjectException(key, "has another size than its index states");
      }
    }
  }

  private void verifyHashes() throws DamagedObjectException {
    String previousHash = manifest.previousHash();
    for (int index = 0; index < hashers.size(); index++) {
      UploadSummary upload = manifest.uploads().get(index);
      if (!hashers.get(index).finishUpload(previousHash, upload).equals(upload)) {
        throw new DamagedObjectException(
            manifest.getKey(),
            "does not match the hash of upload " + (manifest.id().firstNumber() + index));
      }
      if (!mayFollow(upload, getUploadBefore(index))) {
        throw new DamagedObjectException(
            manifest.getKey(),
            "removes restorable times in upload " + (manifest.id().firstNumber() + index));
      }
      previousHash = upload.hash();
    }
  }

  private UploadSummary getUploadBefore(int index) {
    return index == 0 ? previousUpload : manifest.uploads().get(index - 1);
  }

  private int getUploadIndex(LogIndex log, long uploadNumber) throws DamagedObjectException {
    long index = uploadNumber - manifest.id().firstNumber();
    checkIndex(index >= 0 && index < hashers.size(), log.name());
    return (int) index;
  }

  private void checkIndex(boolean isConsistent, String logName) throws DamagedObjectException {
    if (!isConsistent) {
      throw new DamagedObjectException(
          manifest.getKey(), "has an inconsistent index of log=" + logName);
    }
  }
}
