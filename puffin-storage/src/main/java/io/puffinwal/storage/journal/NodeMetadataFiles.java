package io.puffinwal.storage.journal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.Wire;
import io.puffinwal.storage.disk.Disk;
import io.puffinwal.storage.stream.FailureLatch;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * The two copies of the opaque node metadata.
 *
 * <pre>
 * checksum:u32 length:u32 salt:u64 version:u64 value
 * </pre>
 */
public final class NodeMetadataFiles {
  public static final List<String> FILE_NAMES = List.of("metadata-a", "metadata-b");

  private static final int CHECKSUM_BYTES = 4;
  private static final int HEADER_BYTES = 24;
  private static final int MAX_RESERVED_BYTES = (1 << 20) + 4096;

  private record Copy(long version, ByteBuf value) {}

  private final MirroredFiles<Copy> files;
  private final long salt;
  private long version;
  private byte[] value = new byte[0];

  /** Reads both copies. Blocks. */
  public NodeMetadataFiles(Disk disk, Manifest manifest) throws IOException {
    salt = manifest.salt();
    files =
        new MirroredFiles<>(
            disk,
            FILE_NAMES,
            getReservedBytes(manifest.fileBytes()),
            content -> decodeCopy(manifest.salt(), content),
            Comparator.comparingLong(Copy::version));
    if (!files.getIntactValues().isEmpty()) {
      Copy newest = files.getIntactValues().getLast();
      version = newest.version();
      value = ByteBufUtil.getBytes(newest.value());
    }
  }

  /** Creates both copies with an empty value. Blocks. */
  public static void createFiles(Disk disk, Manifest manifest) throws IOException {
    byte[] content =
        Arrays.copyOf(
            encodeCopy(manifest.salt(), 0, new byte[0]), getReservedBytes(manifest.fileBytes()));
    for (String fileName : FILE_NAMES) {
      disk.createFileBlocking(fileName, content);
    }
  }

  public byte[] getValue() {
    return value;
  }

  /** Returns the number of copies that were intact when the directory was opened. */
  public int getIntactCopyCount() {
    return files.getIntactValues().size();
  }

  /** Replaces the value in both copies. */
  public void writeValue(byte[] newValue, FailureLatch latch, Runnable onDurable) {
    files.writeContent(encodeCopy(salt, ++version, newValue), latch, onDurable);
    value = newValue.clone();
  }

  /** Returns the size of each copy in a directory whose data files have {@code fileBytes}. */
  public static int getReservedBytes(int fileBytes) {
    return Math.min(fileBytes, MAX_RESERVED_BYTES);
  }

  private static byte[] encodeCopy(long salt, long version, byte[] value) {
    byte[] content = new byte[HEADER_BYTES + value.length];
    ByteBuf out = Unpooled.wrappedBuffer(content).writerIndex(CHECKSUM_BYTES);
    out.writeInt(value.length).writeLong(salt).writeLong(version).writeBytes(value);
    out.setInt(0, computeChecksum(out, value.length));
    return content;
  }

  private static Copy decodeCopy(long salt, byte[] content) {
    ByteBuf in = Unpooled.wrappedBuffer(content);
    int checksum = in.readInt();
    int length = in.readInt();
    if (length < 0
        || length > content.length - HEADER_BYTES
        || checksum != computeChecksum(in, length)) {
      throw new MalformedDataException("Node metadata fails its checksum");
    }
    if (in.readLong() != salt) {
      throw new MalformedDataException("Node metadata belongs to another data directory");
    }
    return new Copy(
        in.readLong(), Unpooled.wrappedBuffer(ByteBufUtil.getBytes(in, HEADER_BYTES, length)));
  }

  private static int computeChecksum(ByteBuf content, int valueBytes) {
    return Wire.computeCrc32c(content, CHECKSUM_BYTES, HEADER_BYTES - CHECKSUM_BYTES + valueBytes);
  }
}
