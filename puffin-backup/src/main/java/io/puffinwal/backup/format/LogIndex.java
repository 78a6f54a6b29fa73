package io.puffinwal.backup.format;

import java.util.List;

/**
 * One log in one run.
 *
 * @param tail as of the run's last upload
 * @param versions those that the run has added
 */
public record LogIndex(String name, LogTail tail, List<LogVersion> versions, List<Block> blocks) {
  /** In a base, returns the sequence below which retention has removed the records. */
  public long getStartSequence() {
    return blocks.isEmpty() ? tail.getEndSequence() : blocks.getFirst().startSequence();
  }

  static LogIndex decode(Decoder input, ManifestFilter filter) {
    return new LogIndex(
        input.readString(),
        new LogTail(LogVersion.decode(input), RecordFingerprint.decode(input)),
        filter.decodeVersions(input),
        input.readList(() -> Block.decode(input)));
  }

  void encode(Encoder output) {
    tail.version().encode(output.writeString(name));
    tail.lastRecord().encode(output);
    output
        .writeList(versions, version -> version.encode(output))
        .writeList(blocks, block -> block.encode(output));
  }
}
