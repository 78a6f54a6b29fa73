package io.puffinwal.storage.journal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.Wire;
import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.disk.Disk;
import io.puffinwal.storage.disk.RetryingReader;
import io.puffinwal.storage.stream.FailureLatch;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * The two copies of the opaque node metadata. Each includes the manifest as of its write, which
 * identifies the directory even if both manifest files are lost.
 *
 * <pre>
 * checksum:u32 length:u32 version:u64 manifestFields value
 * </pre>
 */
public final class NodeMetadataFiles {
  public static final List<String> FILE_NAMES = List.of("metadata-a", "metadata-b");

  private static final int CHECKSUM_BYTES = 4;
  private static final int HEADER_BYTES = 8;
  private static final int MAX_RESERVED_BYTES = (1 << 20) + 4096;

  private record Copy(long version, Manifest manifest, ByteBuf value) {}

  private final MirroredFiles<Copy> files;
  private final ManifestFiles manifestFiles;
  private long version;
  private byte[] value = new byte[0];

  /** Reads both copies. Blocks. */
  public NodeMetadataFiles(RetryingReader reader, ManifestFiles manifestFiles) throws IOException {
    this.manifestFiles = manifestFiles;
    Manifest manifest = manifestFiles.getManifest();
    files =
        new MirroredFiles<>(
            reader,
            FILE_NAMES,
            getReservedBytes(manifest.fileBytes()),
            content -> requireSalt(decodeCopy(content), manifest.salt()),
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
        Arrays.copyOf(encodeCopy(manifest, 0, new byte[0]), getReservedBytes(manifest.fileBytes()));
    for (String fileName : FILE_NAMES) {
      disk.createFileBlocking(fileName, content);
    }
  }

  /** Returns the manifests of the intact copies, oldest first. Blocks. */
  static List<Manifest> readManifests(RetryingReader reader) throws IOException {
    var files =
        new MirroredFiles<>(
            reader,
            FILE_NAMES,
            StoreSettings.MIN_FILE_BYTES,
            NodeMetadataFiles::decodeCopy,
            Comparator.comparingLong(Copy::version));
    return files.getIntactValues().stream().map(Copy::manifest).toList();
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
    files.writeContent(
        encodeCopy(manifestFiles.getManifest(), ++version, newValue), latch, onDurable);
    value = newValue.clone();
  }

  public boolean isWriting() {
    return files.isWriting();
  }

  /** Returns the size of each copy in a directory whose data files have {@code fileBytes}. */
  public static int getReservedBytes(int fileBytes) {
    return Math.min(fileBytes, MAX_RESERVED_BYTES);
  }

  private static byte[] encodeCopy(Manifest manifest, long version, byte[] value) {
    ByteBuf out = Unpooled.buffer().writeZero(HEADER_BYTES).writeLong(version);
    manifest.encodeFields(out);
    int length = out.writeBytes(value).writerIndex() - HEADER_BYTES;
    out.setInt(CHECKSUM_BYTES, length).setInt(0, computeChecksum(out, length));
    return ByteBufUtil.getBytes(out);
  }

  private static Copy decodeCopy(byte[] content) {
    ByteBuf in = Unpooled.wrappedBuffer(content);
    int checksum = in.readInt();
    int length = in.readInt();
    if (length < 0
        || length > content.length - HEADER_BYTES
        || checksum != computeChecksum(in, length)) {
      throw new MalformedDataException("Node metadata fails its checksum");
    }
    return new Copy(
        in.writerIndex(HEADER_BYTES + length).readLong(),
        Manifest.decodeFields(in),
        Unpooled.wrappedBuffer(ByteBufUtil.getBytes(in)));
  }

  private static Copy requireSalt(Copy copy, long salt) {
    if (copy.manifest().salt() != salt) {
      throw new MalformedDataException("Node metadata belongs to another data directory");
    }
    return copy;
  }

  private static int computeChecksum(ByteBuf content, int bodyBytes) {
    return Wire.computeCrc32c(content, CHECKSUM_BYTES, HEADER_BYTES - CHECKSUM_BYTES + bodyBytes);
  }
}
