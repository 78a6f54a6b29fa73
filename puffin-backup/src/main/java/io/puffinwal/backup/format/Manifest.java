package io.puffinwal.backup.format;

import io.puffinwal.backup.store.DamagedObjectException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The index of a run. The run's blocks follow each other in the order of this index, first in its
 * parts and then in its own object.
 *
 * @param previousHash the hash of the upload before the run
 * @param uploads one for each upload. A base has only the last
 * @param logs sorted by name. An upload lists the logs that it changes, and any other run all logs
 * @param attemptId names the parts
 * @param dataOffset where the blocks start in the run's own object. It is not stored
 */
public record Manifest(
    Shard shard,
    RunId id,
    String previousHash,
    List<UploadSummary> uploads,
    List<LogIndex> logs,
    UUID attemptId,
    int partCount,
    int dataOffset) {

  private record Content(UUID timelineId, int shardIndex, int uploadCount, Manifest manifest) {}

  public static Manifest readManifest(Shard shard, RunId id) throws IOException {
    return readManifest(shard, id, ManifestFilter.ALL);
  }

  /** Returns a manifest with only the uploads and versions that {@code filter} keeps. */
  public static Manifest readManifest(Shard shard, RunId id, ManifestFilter filter)
      throws IOException {
    Content content =
        Envelope.readContent(
            shard.store(),
            shard.getKey(id),
            /* hasData= */ true,
            (input, dataOffset) -> decode(shard, input, dataOffset, filter));
    if (!content.timelineId.equals(shard.timeline().id())
        || content.shardIndex != shard.index()
        || !content.manifest.id.equals(id)
        || content.uploadCount != (id.isBase() ? 1 : id.lastNumber() - id.firstNumber() + 1)) {
      throw new DamagedObjectException(shard.getKey(id), "belongs to another key");
    }
    return content.manifest;
  }

  /** Returns the number of uploads, logs, versions and blocks, which each take about 200 bytes. */
  public int countEntries() {
    return uploads.size()
        + logs.stream().mapToInt(log -> 1 + log.versions().size() + log.blocks().size()).sum();
  }

  public String getKey() {
    return shard.getKey(id);
  }

  /** Returns the key of the object with the blocks of {@code partIndex}. */
  public String getPartKey(int partIndex) {
    return partIndex == partCount ? getKey() : shard.getPartKey(id, attemptId, partIndex);
  }

  /** Returns the position at which the blocks of {@code partIndex} start in their object. */
  public int getPartOffset(int partIndex) {
    return partIndex == partCount ? dataOffset : 0;
  }

  /** Returns the size of the blocks of each part, and then of those in the run's own object. */
  public int[] computePartSizes() {
    int[] sizes = new int[partCount + 1];
    logs.forEach(
        log -> log.blocks().forEach(block -> sizes[block.partIndex()] += block.sizeBytes()));
    return sizes;
  }

  public UploadSummary getLastUpload() {
    return uploads.getLast();
  }

  public @Nullable LogIndex findLog(String name) {
    int index =
        BinarySearch.findFirstIndex(logs.size(), at -> logs.get(at).name().compareTo(name) >= 0);
    return index < logs.size() && logs.get(index).name().equals(name) ? logs.get(index) : null;
  }

  /** Reads the log's record at {@code sequence}, or returns null if the run does not have it. */
  public @Nullable StoredRecord readRecord(String logName, long sequence) throws IOException {
    LogIndex log = findLog(logName);
    for (Block block : log == null ? List.<Block>of() : log.blocks()) {
      if (block.startSequence() <= sequence && sequence < block.endSequence()) {
        return readBlock(block).get((int) (sequence - block.startSequence()));
      }
    }
    return null;
  }

  /** Reads one block with one request. */
  public List<StoredRecord> readBlock(Block block) throws IOException {
    String key = getPartKey(block.partIndex());
    long offset = (long) getPartOffset(block.partIndex()) + block.offset();
    return block.decodeRecords(key, shard.store().readRange(key, offset, block.sizeBytes()));
  }

  private static Content decode(Shard shard, Decoder input, int dataOffset, ManifestFilter filter) {
    UUID timelineId = input.readUuid();
    int shardIndex = input.readInt();
    RunId id = new RunId(input.readLong(), input.readLong());
    String previousHash = input.readString();
    int uploadCount = input.readInt();
    List<UploadSummary> uploads = new ArrayList<>();
    List<StoredConsumer> consumers = List.of();
    for (int index = 0; index < uploadCount; index++) {
      UploadSummary upload = UploadSummary.decode(input, consumers);
      consumers = upload.consumers();
      if (index == uploadCount - 1 || filter.keepsUpload().test(upload)) {
        uploads.add(upload);
      }
    }
    return new Content(
        timelineId,
        shardIndex,
        uploadCount,
        new Manifest(
            shard,
            id,
            previousHash,
            uploads,
            input.readList(() -> LogIndex.decode(input, filter)),
            input.readUuid(),
            input.readInt(),
            dataOffset));
  }

  Encoder encodeContent() {
    Encoder output =
        new Encoder()
            .writeUuid(shard.timeline().id())
            .writeInt(shard.index())
            .writeLong(id.firstNumber())
            .writeLong(id.lastNumber())
            .writeString(previousHash)
            .writeInt(uploads.size());
    List<StoredConsumer> previousConsumers = List.of();
    for (UploadSummary upload : uploads) {
      upload.encode(output, previousConsumers);
      previousConsumers = upload.consumers();
    }
    return output
        .writeList(logs, log -> log.encode(output))
        .writeUuid(attemptId)
        .writeInt(partCount);
  }
}
