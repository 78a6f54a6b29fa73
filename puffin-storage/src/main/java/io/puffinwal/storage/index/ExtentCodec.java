package io.puffinwal.storage.index;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.Wire;
import io.puffinwal.storage.stream.StreamId;
import java.util.ArrayList;
import java.util.List;

/**
 * The disk encoding of extents and index nodes. Integers are LEB128; the index gap and the zigzag
 * offset delta are relative to the previous extent.
 *
 * <pre>
 * node    = extents checksum:u32
 * extents = count extent*
 * extent  = (level:6 hasDetail:1 isArchive:1) indexGap recordCount offsetDelta length [detail mean]
 *         | 1:1 (recordCount - 1):3 length:14 offsetDelta:30
 * </pre>
 *
 * <p>The second form is a whole journal chunk without an index gap. Its delta is not zigzag.
 */
public final class ExtentCodec {
  private static final int IS_ARCHIVE = 1;
  private static final int HAS_DETAIL = 2;
  private static final int CHECKSUM_BYTES = 4;
  private static final long MAX_OFFSET = 1L << 61;

  private ExtentCodec() {}

  /** Encodes the positions [from, to) of {@code list}. */
  public static void encodeExtents(ExtentList list, int from, int to, ByteBuf out) {
    Wire.writeVarLong(out, to - from);
    long previousEndIndex = 0;
    long previousOffset = 0;
    for (int position = from; position < to; position++) {
      long indexGap = list.getFirstIndex(position) - previousEndIndex;
      long recordCount = list.getEndIndex(position) - list.getFirstIndex(position);
      long delta = list.getOffset(position) - previousOffset;
      long length = list.getLength(position);
      long excessBytes = list.getRecordBytes(position) - length;
      boolean isWholeChunk =
          (list.getLevel(position) | list.getDetail(position)) == 0
              && Long.compareUnsigned(excessBytes, recordCount) < 0;
      if (isWholeChunk
          && (indexGap | (recordCount - 1) >>> 3 | length >>> 14 | delta >>> 30) == 0
          && list.getStream(position) == StreamId.JOURNAL) {
        long bits = 1L << 47 | (recordCount - 1) << 44 | length << 30 | delta;
        out.writeLong(bits << Short.SIZE).writerIndex(out.writerIndex() - Short.BYTES);
      } else {
        encodeExtent(list.getExtent(position), isWholeChunk, indexGap, delta, out);
      }
      previousEndIndex = list.getEndIndex(position);
      previousOffset += delta;
    }
  }

  private static void encodeExtent(
      Extent extent, boolean isWholeChunk, long indexGap, long delta, ByteBuf out) {
    out.writeByte(
        extent.level() << 2
            | (isWholeChunk ? 0 : HAS_DETAIL)
            | (ExtentList.getArchiveBit(extent) * IS_ARCHIVE));
    Wire.writeVarLongs(
        out, indexGap, extent.getRecordCount(), (delta << 1) ^ (delta >> 63), extent.length());
    if (!isWholeChunk) {
      Wire.writeVarLong(out, extent.detail());
      Wire.writeVarLong(out, extent.meanRecordBytes());
    }
  }

  /** Decodes ascending, disjoint extents; throws as the readers of {@link Wire} do. */
  public static List<Extent> decodeExtents(ByteBuf in) {
    int count = Wire.readLength(in);
    List<Extent> extents = new ArrayList<>(count);
    long endIndex = 0;
    long offset = 0;
    for (int position = 0; position < count; position++) {
      int flags = in.readUnsignedByte();
      if (flags > Byte.MAX_VALUE) {
        long bits = (long) flags << 40 | (long) in.readUnsignedByte() << 32 | in.readUnsignedInt();
        offset += bits & 0x3fff_ffff;
        int chunkLength = (int) (bits >>> 30) & 0x3fff;
        Extent chunk =
            Extent.ofChunk(
                endIndex, ((flags >>> 4) & 7) + 1, StreamId.JOURNAL, offset, chunkLength);
        extents.add(validateExtent(chunk));
        endIndex = chunk.endIndex();
        continue;
      }
      int level = flags >>> 2;
      long firstIndex = endIndex + Wire.readVarLong(in);
      int recordCount = Wire.readVarInt(in);
      long zigzagDelta = Wire.readVarLong(in);
      offset += (zigzagDelta >>> 1) ^ -(zigzagDelta & 1);
      int length = Wire.readVarInt(in);
      boolean hasDetail = (flags & HAS_DETAIL) != 0;
      long detail = hasDetail ? Wire.readVarLong(in) : 0;
      int mean = hasDetail ? Wire.readVarInt(in) : Math.ceilDiv(length, Math.max(recordCount, 1));
      endIndex = firstIndex + recordCount;
      StreamId stream = (flags & IS_ARCHIVE) != 0 ? StreamId.ARCHIVE : StreamId.JOURNAL;
      extents.add(
          validateExtent(
              new Extent(firstIndex, endIndex, stream, offset, length, level, detail, mean)));
    }
    return extents;
  }

  /** Returns {@code extent} if all its fields are in range. */
  public static Extent validateExtent(Extent extent) {
    if (extent.firstIndex() < 0
        || extent.endIndex() <= extent.firstIndex()
        || extent.offset() < 0
        || extent.offset() >= MAX_OFFSET
        || extent.length() < CHECKSUM_BYTES
        || extent.length() > Extent.MAX_LENGTH
        || extent.level() > Extent.MAX_LEVEL
        || extent.detail() > Extent.MAX_DETAIL
        || extent.getLowOffset() < 0
        || extent.meanRecordBytes() < 1
        || extent.meanRecordBytes() > Extent.MAX_LENGTH) {
      throw new MalformedDataException("Extent is out of range: " + extent);
    }
    return extent;
  }

  /** Encodes a node of log {@code id} for stream {@code offset} into the empty {@code out}. */
  static void encodeNode(
      QuorumLogId id, long offset, ExtentList list, int from, int to, ByteBuf out) {
    encodeExtents(list, from, to, out);
    out.writeInt(computeChecksum(id, offset, out, out.writerIndex()));
  }

  /**
   * Returns the children of {@code node}, clipped to it.
   *
   * @throws MalformedDataException if {@code content} is not that node of log {@code id}
   */
  public static List<Extent> decodeNode(QuorumLogId id, Extent node, ByteBuf content) {
    int bodyLength = node.length() - CHECKSUM_BYTES;
    if (content.getInt(bodyLength) != computeChecksum(id, node.offset(), content, bodyLength)) {
      throw new MalformedDataException("Index node fails its checksum: " + node);
    }
    List<Extent> children = new ArrayList<>();
    long nextIndex = node.firstIndex();
    for (Extent child : Wire.decode(content.slice(0, bodyLength), ExtentCodec::decodeExtents)) {
      if (child.firstIndex() <= nextIndex
          && nextIndex < Math.min(child.endIndex(), node.endIndex())
          && child.level() < node.level()) {
        children.add(child.clipTo(nextIndex, node.endIndex()));
        nextIndex = child.endIndex();
      }
    }
    if (nextIndex < node.endIndex()) {
      throw new MalformedDataException("Index node does not cover its extent: " + node);
    }
    return children;
  }

  private static int computeChecksum(QuorumLogId id, long offset, ByteBuf body, int length) {
    return Wire.computeCrc32c(body, 0, length) ^ (int) Wire.mixBits(id.getStableHash() - offset);
  }
}
