package io.puffinwal.storage.journal;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.Wire;
import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.index.ExtentCodec;
import io.puffinwal.storage.index.ExtentList;
import io.puffinwal.storage.stream.Fingerprint;
import io.puffinwal.storage.stream.StreamId;
import java.util.List;

/**
 * The encoding of a batch's entries. A log number stands for a quorum log within one directory.
 *
 * <pre>
 * 1 snapshot = logNumber id state extents
 * 2 state    = logNumber state
 * 3 chunk    = firstIndex recordCount offsetInBatch length    (of the preceding state entry's log)
 * 4 removal  = logNumber
 * 5 start    = count (startOffset endOffset)*                 (gaps that have been reported)
 * 6 complete = checkpoint count (isArchive:u8 blockOffset crc:u32)*   (with file fingerprints)
 * 7 append   = logNumber uncommittedCount chunk               (a live append; implies the state)
 * 8 verified = count stamp:u64*                              (begins a checkpoint)
 * 9 unreadable = logNumber startIndex endIndex                (follows that log's snapshot)
 * 10 timestamp = millis             (of the batch's later appends to segments with timestamps)
 * 64 + uncommittedCount = logNumber firstIndex (8 * length + recordCount - 1)
 *                                           (an append whose chunk follows the previous append's)
 * </pre>
 */
public final class JournalEntries {
  /** In place of an offset: the chunk starts where that of the batch's previous append ends. */
  public static final long ADJACENT = 0;

  private static final int SNAPSHOT = 1;
  private static final int STATE = 2;
  private static final int CHUNK = 3;
  private static final int REMOVAL = 4;
  private static final int START = 5;
  private static final int CHECKPOINT = 6;
  private static final int APPEND = 7;
  private static final int VERIFIED_FILES = 8;
  private static final int UNREADABLE = 9;
  private static final int TIMESTAMP = 10;
  private static final int ADJACENT_APPEND = 64;

  /** A range of the journal whose entries are damaged or missing. */
  public record Gap(long startOffset, long endOffset) {}

  /** Receives decoded entries. */
  public interface Handler {
    default void handleSnapshot(
        long logNumber, QuorumLogId id, ReplicaState state, List<Extent> extents) {}

    default void handleState(long logNumber, ReplicaState state) {}

    default void handleChunk(Extent chunk) {}

    /** The creating epoch has appended {@code chunk} at the log's position. */
    default void handleAppend(long logNumber, long commitEnd, long timestampMillis, Extent chunk) {}

    default void handleRemoval(long logNumber) {}

    default void handleStart(List<Gap> reportedGaps) {}

    /** The readable records of the snapshots that follow are intact in files with these stamps. */
    default void handleVerifiedFiles(List<Long> stamps) {}

    /** The last read of these records failed, so no verification has covered them. */
    default void handleUnreadable(long logNumber, long startIndex, long endIndex) {}

    default void handleCheckpoint(Manifest.Checkpoint checkpoint, List<Fingerprint> fingerprints) {}
  }

  private JournalEntries() {}

  public static void encodeSnapshot(
      ByteBuf out, long logNumber, QuorumLogId id, ReplicaState state, ExtentList extents) {
    Wire.writeVarLong(out.writeByte(SNAPSHOT), logNumber);
    id.encode(out);
    state.encode(out);
    ExtentCodec.encodeExtents(extents, 0, extents.getExtentCount(), out);
  }

  public static void encodeState(ByteBuf out, long logNumber, ReplicaState state) {
    Wire.writeVarLong(out.writeByte(STATE), logNumber);
    state.encode(out);
  }

  public static void encodeChunk(ByteBuf out, long batchOffset, Extent chunk) {
    Wire.writeVarLongs(
        out.writeByte(CHUNK),
        chunk.firstIndex(),
        chunk.getRecordCount(),
        chunk.offset() - batchOffset,
        chunk.length());
  }

  /** {@code uncommittedCount} is the distance from the commit position to {@code firstIndex}. */
  public static void encodeAppend(
      ByteBuf out,
      long logNumber,
      long uncommittedCount,
      long firstIndex,
      int recordCount,
      long offsetInBatch,
      int length) {
    if (offsetInBatch == ADJACENT && uncommittedCount < ADJACENT_APPEND && recordCount <= 8) {
      Wire.writeVarLongs(
          out,
          ADJACENT_APPEND + uncommittedCount,
          logNumber,
          firstIndex,
          8L * length + recordCount - 1);
      return;
    }
    Wire.writeVarLong(out, APPEND);
    Wire.writeVarLong(out, logNumber);
    Wire.writeVarLong(out, uncommittedCount);
    Wire.writeVarLongs(out, firstIndex, recordCount, offsetInBatch, length);
  }

  public static void encodeTimestamp(ByteBuf out, long timestampMillis) {
    Wire.writeVarLong(out.writeByte(TIMESTAMP), timestampMillis);
  }

  public static void encodeRemoval(ByteBuf out, long logNumber) {
    Wire.writeVarLong(out.writeByte(REMOVAL), logNumber);
  }

  public static void encodeStart(ByteBuf out, List<Gap> reportedGaps) {
    Wire.writeList(
        out.writeByte(START),
        reportedGaps,
        (gap, buffer) -> {
          Wire.writeVarLong(buffer, gap.startOffset());
          Wire.writeVarLong(buffer, gap.endOffset());
        });
  }

  public static void encodeVerifiedFiles(ByteBuf out, List<Long> stamps) {
    Wire.writeList(
        out.writeByte(VERIFIED_FILES), stamps, (stamp, buffer) -> buffer.writeLong(stamp));
  }

  public static void encodeUnreadable(ByteBuf out, long logNumber, Extent range) {
    Wire.writeVarLongs(out, UNREADABLE, logNumber, range.firstIndex(), range.endIndex());
  }

  public static void encodeCheckpoint(
      ByteBuf out, Manifest.Checkpoint checkpoint, List<Fingerprint> fingerprints) {
    checkpoint.encode(out.writeByte(CHECKPOINT));
    Wire.writeList(out, fingerprints, Fingerprint::encode);
  }

  /**
   * Passes all entries of the batch at {@code batchOffset} to {@code handler}.
   *
   * @throws MalformedDataException if one is invalid
   */
  public static void decodeEntries(ByteBuf entries, long batchOffset, Handler handler) {
    Wire.decode(
        entries,
        in -> {
          long appendEndOffset = -1;
          long timestampMillis = 0;
          while (in.isReadable()) {
            int type = in.readUnsignedByte();
            if (type == APPEND || type >= ADJACENT_APPEND) {
              appendEndOffset =
                  decodeAppend(in, type, batchOffset, appendEndOffset, timestampMillis, handler);
            } else if (type == TIMESTAMP) {
              timestampMillis = Wire.readVarLong(in);
            } else {
              decodeEntry(in, type, batchOffset, handler);
            }
          }
          return handler;
        });
  }

  /** Returns the end offset of the append's chunk. */
  private static long decodeAppend(
      ByteBuf in,
      int type,
      long batchOffset,
      long adjacentOffset,
      long timestampMillis,
      Handler handler) {
    long logNumber = Wire.readVarLong(in);
    long uncommittedCount = type == APPEND ? Wire.readVarLong(in) : type - ADJACENT_APPEND;
    Extent chunk =
        type == APPEND
            ? decodeChunk(in, batchOffset, adjacentOffset)
            : decodeAdjacentChunk(in, adjacentOffset);
    handler.handleAppend(logNumber, chunk.firstIndex() - uncommittedCount, timestampMillis, chunk);
    return chunk.getEndOffset();
  }

  private static Extent decodeAdjacentChunk(ByteBuf in, long offset) {
    long firstIndex = Wire.readVarLong(in);
    int shape = Wire.readVarInt(in);
    return ExtentCodec.validateExtent(
        Extent.ofChunk(firstIndex, shape % 8 + 1, StreamId.JOURNAL, offset, shape / 8));
  }

  private static void decodeEntry(ByteBuf in, int type, long batchOffset, Handler handler) {
    switch (type) {
      case SNAPSHOT ->
          handler.handleSnapshot(
              Wire.readVarLong(in),
              QuorumLogId.decode(in),
              ReplicaState.decode(in),
              ExtentCodec.decodeExtents(in));
      case STATE -> handler.handleState(Wire.readVarLong(in), ReplicaState.decode(in));
      case CHUNK -> handler.handleChunk(decodeChunk(in, batchOffset, -1));
      case REMOVAL -> handler.handleRemoval(Wire.readVarLong(in));
      case START ->
          handler.handleStart(
              Wire.readList(in, gap -> new Gap(Wire.readVarLong(gap), Wire.readVarLong(gap))));
      case VERIFIED_FILES -> handler.handleVerifiedFiles(Wire.readList(in, ByteBuf::readLong));
      case UNREADABLE ->
          handler.handleUnreadable(
              Wire.readVarLong(in), Wire.readVarLong(in), Wire.readVarLong(in));
      case CHECKPOINT ->
          handler.handleCheckpoint(
              Manifest.Checkpoint.decode(in), Wire.readList(in, Fingerprint::decode));
      default -> throw new MalformedDataException("Unknown journal entry: type=" + type);
    }
  }

  private static Extent decodeChunk(ByteBuf in, long batchOffset, long adjacentOffset) {
    long firstIndex = Wire.readVarLong(in);
    int recordCount = Wire.readVarInt(in);
    if (recordCount == 0) {
      throw new MalformedDataException("Chunk has no records: firstIndex=" + firstIndex);
    }
    int offsetInBatch = Wire.readVarInt(in);
    long offset = offsetInBatch == ADJACENT ? adjacentOffset : batchOffset + offsetInBatch;
    return ExtentCodec.validateExtent(
        Extent.ofChunk(firstIndex, recordCount, StreamId.JOURNAL, offset, Wire.readVarInt(in)));
  }
}
