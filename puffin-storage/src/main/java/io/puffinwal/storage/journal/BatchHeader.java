package io.puffinwal.storage.journal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.Wire;
import io.puffinwal.storage.DiskMark;
import org.jspecify.annotations.Nullable;

/**
 * Describes one group commit, which starts at a block boundary.
 *
 * <pre>
 * batch  = header data entries zeroPadding
 * header = checksum:u64 offset:u64 incarnation:u64 writeOffset:u64
 *          dataBytes:u32 dataCrc:u32 entryBytes:u32 entryCrc:u32 startCount:u32 previousCrc:u32
 * </pre>
 *
 * <p>The header holds its own stream offset, so the old content of a recycled file is never valid.
 * Entries have their own checksum, so damaged data costs only the affected records.
 *
 * @param mark the durable mark once this batch is durable
 * @param startCount the {@link Manifest.Start#count} of the process that wrote the batch
 * @param previousCrc {@link #computeCrc} of the preceding header, which chains all batches
 */
public record BatchHeader(
    long offset,
    DiskMark mark,
    int dataBytes,
    int dataCrc,
    int entryBytes,
    int entryCrc,
    int startCount,
    int previousCrc) {
  public static final int SIZE_BYTES = 56;

  /** Writes the header to the empty buffer {@code out}, and returns {@link #computeCrc}. */
  public int encode(long salt, ByteBuf out) {
    out.writeLong(0).writeLong(offset).writeLong(mark.incarnation()).writeLong(mark.offset());
    out.writeInt(dataBytes).writeInt(dataCrc).writeInt(entryBytes).writeInt(entryCrc);
    out.writeInt(startCount).writeInt(previousCrc);
    int crc = computeFieldCrc(out);
    out.setLong(0, Wire.mixBits(salt + crc));
    return crc;
  }

  /**
   * Returns null unless the {@link #SIZE_BYTES} of {@code in} are a header written at {@code
   * offset}.
   */
  public static @Nullable BatchHeader decode(long salt, long offset, ByteBuf in) {
    BatchHeader header = decodeFields(salt, offset, in, in.getInt(48), in.getInt(52));
    return header != null ? header : Format1.decodeHeader(salt, offset, in);
  }

  static @Nullable BatchHeader decodeFields(
      long salt, long offset, ByteBuf in, int startCount, int previousCrc) {
    if (in.getLong(8) != offset || in.getLong(0) != Wire.mixBits(salt + computeFieldCrc(in))) {
      return null;
    }
    DiskMark mark = new DiskMark(in.getLong(16), in.getLong(24));
    BatchHeader header =
        new BatchHeader(
            offset,
            mark,
            in.getInt(32),
            in.getInt(36),
            in.getInt(40),
            in.getInt(44),
            startCount,
            previousCrc);
    return header.dataBytes >= 0 && header.entryBytes >= 0 ? header : null;
  }

  /** Returns the CRC32C of the fields. */
  int computeCrc() {
    return encode(0, Unpooled.buffer(SIZE_BYTES));
  }

  /** Returns true if an earlier process than that of {@code other} wrote this batch. */
  boolean isOlderThan(BatchHeader other) {
    return startCount != other.startCount
        ? startCount < other.startCount
        : mark.incarnation() < other.mark.incarnation();
  }

  /**
   * Returns true if this batch starts where {@code previous} ends, but followed a different one.
   */
  boolean contradictsBatch(BatchHeader previous, int blockBytes) {
    return startCount != Format1.START_COUNT
        && offset == previous.getEndOffset(blockBytes)
        && previousCrc != previous.computeCrc();
  }

  public long getDataOffset() {
    return offset + (startCount == Format1.START_COUNT ? Format1.HEADER_BYTES : SIZE_BYTES);
  }

  public long getEntryOffset() {
    return getDataOffset() + dataBytes;
  }

  /** Returns the offset of the next batch. */
  public long getEndOffset(int blockBytes) {
    return (getEntryOffset() + entryBytes + blockBytes - 1) & -blockBytes;
  }

  private static int computeFieldCrc(ByteBuf header) {
    return Wire.computeCrc32c(header, 8, header.writerIndex() - 8);
  }
}
