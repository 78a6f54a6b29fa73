package io.puffinwal.storage.journal;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.Wire;
import io.puffinwal.storage.DiskMark;
import org.jspecify.annotations.Nullable;

/**
 * Describes one group commit, which starts at a block boundary.
 *
 * <pre>
 * batch  = header data entries zeroPadding
 * header = checksum:u64 offset:u64 incarnation:u64 writeOffset:u64
 *          dataBytes:u32 dataCrc:u32 entryBytes:u32 entryCrc:u32
 * </pre>
 *
 * <p>The header holds its own stream offset, so the old content of a recycled file is never valid.
 * Entries have their own checksum, so damaged data costs only the affected records.
 *
 * @param mark the durable mark once this batch is durable
 */
public record BatchHeader(
    long offset, DiskMark mark, int dataBytes, int dataCrc, int entryBytes, int entryCrc) {
  public static final int SIZE_BYTES = 48;

  /** Writes the header to the empty buffer {@code out}. */
  public void encode(long salt, ByteBuf out) {
    out.writeLong(0).writeLong(offset).writeLong(mark.incarnation()).writeLong(mark.offset());
    out.writeInt(dataBytes).writeInt(dataCrc).writeInt(entryBytes).writeInt(entryCrc);
    out.setLong(0, computeChecksum(salt, out));
  }

  /** Returns null unless {@code in} starts with a header that was written at {@code offset}. */
  public static @Nullable BatchHeader decode(long salt, long offset, ByteBuf in) {
    if (in.getLong(8) != offset || in.getLong(0) != computeChecksum(salt, in)) {
      return null;
    }
    DiskMark mark = new DiskMark(in.getLong(16), in.getLong(24));
    BatchHeader header =
        new BatchHeader(offset, mark, in.getInt(32), in.getInt(36), in.getInt(40), in.getInt(44));
    return header.dataBytes >= 0 && header.entryBytes >= 0 ? header : null;
  }

  public long getDataOffset() {
    return offset + SIZE_BYTES;
  }

  public long getEntryOffset() {
    return getDataOffset() + dataBytes;
  }

  /** Returns the offset of the next batch. */
  public long getEndOffset(int blockBytes) {
    return (getEntryOffset() + entryBytes + blockBytes - 1) & -blockBytes;
  }

  private static long computeChecksum(long salt, ByteBuf header) {
    return Wire.mixBits(salt + Wire.computeCrc32c(header, 8, SIZE_BYTES - 8));
  }
}
