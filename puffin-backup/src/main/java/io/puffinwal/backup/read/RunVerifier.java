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
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads every byte of one run, and recomputes its index and its hashes. Not thread-safe. */
public final class RunVerifier {
  private static final int WINDOW_BYTES = 4 << 20;

  private final Manifest manifest;
  private final LongConsumer onBytesRead;
  private final RunScanner scanner;

  /** By upload. A base lacks the content of its uploads, and has none. */
  private final List<UploadHasher> hashers;

  private final int[] partSizes;

  private RunVerifier(Manifest manifest, LongConsumer onBytesRead) {
    this.manifest = manifest;
    this.onBytesRead = onBytesRead;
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
      LongConsumer onBytesRead)
      throws IOException {
    var verifier = new RunVerifier(manifest, onBytesRead);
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
      throw new DamagedObjectException(
          manifest.getKey(), "does not continue the hash of its predecessor");
    }
  }

  private void verifyLog(LogIndex log, @Nullable LogTail previous) throws IOException {
    LogVersion version = previous == null ? null : previous.version();
    for (LogVersion next : log.versions()) {
      version = next;
      if (!hashers.isEmpty()) {
        getHasher(log, next.uploadNumber()).addVersion(log.name(), next);
      }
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
        getHasher(log, record.uploadNumber()).addRecord(log.name(), record);
      }
      lastRecord = RecordFingerprint.computeFingerprint(records.getLast().record());
      nextSequence = block.endSequence();
      onBytesRead.accept(block.sizeBytes());
    }
    checkIndex(version != null && log.tail().equals(new LogTail(version, lastRecord)), log.name());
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
      previousHash = upload.hash();
    }
  }

  private UploadHasher getHasher(LogIndex log, long uploadNumber) throws DamagedObjectException {
    long index = uploadNumber - manifest.id().firstNumber();
    checkIndex(index >= 0 && index < hashers.size(), log.name());
    return hashers.get((int) index);
  }

  private void checkIndex(boolean isConsistent, String logName) throws DamagedObjectException {
    if (!isConsistent) {
      throw new DamagedObjectException(
          manifest.getKey(), "has an inconsistent index of log=" + logName);
    }
  }
}
