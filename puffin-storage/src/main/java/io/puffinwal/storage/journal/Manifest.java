package io.puffinwal.storage.journal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.Wire;
import io.puffinwal.storage.DiskMark;
import io.puffinwal.storage.StoreSettings;
import java.util.UUID;

/**
 * The identity of a data directory and the location of its last complete checkpoint.
 *
 * <pre>
 * checksum:u32 "PUFFNWAL" formatVersion:u32 fields scrubProgress zeros      (4096 bytes)
 * </pre>
 *
 * @param salt a secret that batch checksums include, so a payload cannot imitate a batch header
 */
public record Manifest(
    UUID clusterId,
    String nodeId,
    int fileBytes,
    int blockBytes,
    long salt,
    Checkpoint checkpoint,
    Start start,
    int formatVersion,
    ScrubProgress scrubProgress) {
  public static final int FORMAT_VERSION = 3;
  public static final int SIZE_BYTES = 4096;
  private static final long MAGIC = 0x505546464e57414cL;
  private static final int CHECKSUM_BYTES = 4;

  /**
   * The journal range [startOffset, endOffset) is durable and holds a snapshot of every log.
   *
   * @param archiveEndOffset no snapshot in the range refers to an archive byte beyond it
   */
  public record Checkpoint(long startOffset, long endOffset, long archiveEndOffset, DiskMark mark) {
    public static final Checkpoint INITIAL = new Checkpoint(0, 0, 0, new DiskMark(0, 0));

    void encode(ByteBuf out) {
      Wire.writeVarLongs(out, startOffset, endOffset, archiveEndOffset, mark.incarnation());
      Wire.writeVarLong(out, mark.offset());
    }

    static Checkpoint decode(ByteBuf in) {
      return new Checkpoint(
          Wire.readVarLong(in),
          Wire.readVarLong(in),
          Wire.readVarLong(in),
          new DiskMark(Wire.readVarLong(in), Wire.readVarLong(in)));
    }
  }

  /**
   * The last start of the store, which both copies record before its first batch is written.
   *
   * @param count increases with every start of this directory; 0 before the first in format 2
   * @param offset the journal end that the start found. No batch of an earlier start extends beyond
   *     it, whatever the files hold.
   */
  public record Start(int count, long offset) {}

  /** Creates the manifest of a directory that has not been started. */
  public Manifest(
      UUID clusterId,
      String nodeId,
      int fileBytes,
      int blockBytes,
      long salt,
      Checkpoint checkpoint) {
    this(
        clusterId,
        nodeId,
        fileBytes,
        blockBytes,
        salt,
        checkpoint,
        new Start(0, 0),
        FORMAT_VERSION,
        ScrubProgress.INITIAL);
  }

  /** The manifest is intact, but has a format that this release cannot read. */
  public static final class UnsupportedFormatException extends RuntimeException {
    private static final long serialVersionUID = 1;

    UnsupportedFormatException(int formatVersion) {
      super(
          "Data directory has formatVersion=%d, but this release reads only up to %d. Upgrade the node."
              .formatted(formatVersion, FORMAT_VERSION));
    }
  }

  public Manifest withCheckpoint(Checkpoint newCheckpoint) {
    return new Manifest(
        clusterId,
        nodeId,
        fileBytes,
        blockBytes,
        salt,
        newCheckpoint,
        start,
        formatVersion,
        scrubProgress);
  }

  Manifest withScrubProgress(ScrubProgress progress) {
    return new Manifest(
        clusterId, nodeId, fileBytes, blockBytes, salt, checkpoint, start, formatVersion, progress);
  }

  /** Also migrates the manifest to the current format. */
  public Manifest withStart(Start newStart) {
    return new Manifest(
        clusterId,
        nodeId,
        fileBytes,
        blockBytes,
        salt,
        checkpoint,
        newStart,
        FORMAT_VERSION,
        scrubProgress);
  }

  public byte[] encode() {
    byte[] bytes = new byte[SIZE_BYTES];
    ByteBuf out = Unpooled.wrappedBuffer(bytes).writerIndex(CHECKSUM_BYTES);
    encodeFields(out.writeLong(MAGIC));
    scrubProgress.encode(out);
    out.setInt(0, computeChecksum(out));
    return bytes;
  }

  void encodeFields(ByteBuf out) {
    out.writeInt(formatVersion);
    Wire.writeUuid(out, clusterId);
    Wire.writeString(out, nodeId);
    out.writeInt(fileBytes).writeInt(blockBytes).writeLong(salt);
    checkpoint.encode(out);
    Wire.writeVarLong(out, start.count());
    Wire.writeVarLong(out, start.offset());
  }

  /**
   * Decodes {@link #SIZE_BYTES} bytes.
   *
   * @throws MalformedDataException if they are damaged
   */
  public static Manifest decode(byte[] bytes) {
    return Wire.decode(Unpooled.wrappedBuffer(bytes), Manifest::decodeFile);
  }

  private static Manifest decodeFile(ByteBuf in) {
    if (in.readInt() != computeChecksum(in) || in.readLong() != MAGIC) {
      throw new MalformedDataException("Manifest fails its checksum");
    }
    Manifest manifest = decodeFields(in).withScrubProgress(ScrubProgress.decode(in));
    in.skipBytes(in.readableBytes());
    return manifest;
  }

  static Manifest decodeFields(ByteBuf in) {
    int formatVersion = in.readInt();
    if (formatVersion < Format1.VERSION || formatVersion > FORMAT_VERSION) {
      throw new UnsupportedFormatException(formatVersion);
    }
    Manifest manifest =
        new Manifest(
            Wire.readUuid(in),
            Wire.readString(in),
            in.readInt(),
            in.readInt(),
            in.readLong(),
            Checkpoint.decode(in),
            new Start(Wire.readVarInt(in), Wire.readVarLong(in)),
            formatVersion,
            ScrubProgress.INITIAL);
    if (manifest.fileBytes < StoreSettings.MIN_FILE_BYTES
        || Integer.bitCount(manifest.fileBytes) != 1) {
      throw new MalformedDataException("Invalid manifest: fileBytes=" + manifest.fileBytes);
    }
    return manifest;
  }

  private static int computeChecksum(ByteBuf content) {
    return Wire.computeCrc32c(content, CHECKSUM_BYTES, SIZE_BYTES - CHECKSUM_BYTES);
  }
}
