package io.puffinwal.backup.format;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import io.puffinwal.backup.store.DamagedObjectException;
import io.puffinwal.backup.store.ObjectStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * The start of every object except a part. Its layout is the same in all format versions.
 *
 * <pre>
 * "PUFB" | format version (4) | n (4) | zstd(content) (n) | SHA-256 of all that (32) | data
 * </pre>
 */
final class Envelope {
  private static final int MAGIC = 0x50554642;
  private static final int FORMAT_VERSION = 1;

  /** That of a run in which a consumer has a flag, which release 0.4.0 would read as an expiry. */
  private static final int FORMAT_VERSION_WITH_FLAGS = 2;

  private static final int HEADER_BYTES = 3 * Integer.BYTES;
  private static final int MAX_CONTENT_BYTES = 1 << 30;

  /** Most envelopes need no second request. */
  private static final int FIRST_READ_BYTES = 64 << 10;

  /** The heap of the process for the larger envelopes that are being read. */
  private static final int MAX_READ_BYTES =
      (int) Math.min(MAX_CONTENT_BYTES, Runtime.getRuntime().maxMemory() / 32);

  private static final Semaphore FREE_READ_BYTES = new Semaphore(MAX_READ_BYTES, /* fair= */ true);

  private Envelope() {}

  static byte[] encodeObject(Encoder content, Encoder data) {
    return encodeObject(content, data, /* hasConsumerFlags= */ false);
  }

  static byte[] encodeObject(Encoder content, Encoder data, boolean hasConsumerFlags) {
    byte[] compressed = Zstd.compress(content.toByteArray(), 1);
    ByteBuffer object =
        ByteBuffer.allocate(
                HEADER_BYTES + compressed.length + Sha256.SIZE_BYTES + data.getSizeBytes())
            .putInt(MAGIC)
            .putInt(hasConsumerFlags ? FORMAT_VERSION_WITH_FLAGS : FORMAT_VERSION)
            .putInt(compressed.length)
            .put(compressed);
    object.put(computeChecksum(object.array(), object.position()));
    return object.put(data.getArray(), 0, data.getSizeBytes()).array();
  }

  /** Reads an object that has no data. */
  static <T> T readSmallObject(ObjectStore store, String key, Function<Decoder, T> decode)
      throws IOException {
    return readContent(store, key, /* hasData= */ false, (input, _) -> decode.apply(input));
  }

  /** {@code decode} receives the content, and the offset of the object's data. */
  static <T> T readContent(
      ObjectStore store, String key, boolean hasData, BiFunction<Decoder, Integer, T> decode)
      throws IOException {
    byte[] bytes = store.readRange(key, 0, FIRST_READ_BYTES);
    ByteBuffer header = ByteBuffer.wrap(bytes);
    if (bytes.length < HEADER_BYTES || header.getInt() != MAGIC) {
      throw new DamagedObjectException(key, "does not start like an object of a backup");
    }
    int formatVersion = header.getInt();
    int checksumOffset = HEADER_BYTES + Math.clamp(header.getInt(), 0, MAX_CONTENT_BYTES);
    int dataOffset = checksumOffset + Sha256.SIZE_BYTES;
    if (dataOffset < FIRST_READ_BYTES) {
      return decodeContent(key, bytes, formatVersion, dataOffset, hasData, decode);
    }
    int reservedBytes = Math.min(dataOffset, MAX_READ_BYTES);
    try {
      FREE_READ_BYTES.acquire(reservedBytes);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
    try {
      bytes = store.readRange(key, 0, dataOffset + 1);
      return decodeContent(key, bytes, formatVersion, dataOffset, hasData, decode);
    } finally {
      FREE_READ_BYTES.release(reservedBytes);
    }
  }

  /**
   * Decompresses incrementally, so that {@code decode} alone determines the heap of the content.
   */
  private static <T> T decodeContent(
      String key,
      byte[] bytes,
      int formatVersion,
      int dataOffset,
      boolean hasData,
      BiFunction<Decoder, Integer, T> decode)
      throws IOException {
    int checksumOffset = dataOffset - Sha256.SIZE_BYTES;
    if (bytes.length < dataOffset
        || (bytes.length > dataOffset && !hasData)
        || !Arrays.equals(
            computeChecksum(bytes, checksumOffset),
            Arrays.copyOfRange(bytes, checksumOffset, dataOffset))) {
      throw new DamagedObjectException(key, "does not match its checksum");
    }
    if (formatVersion != FORMAT_VERSION && formatVersion != FORMAT_VERSION_WITH_FLAGS) {
      throw new IOException(
          "A later release has written this backup: key=%s formatVersion=%d supportedVersion=%d"
              .formatted(key, formatVersion, FORMAT_VERSION_WITH_FLAGS));
    }
    int frameBytes = checksumOffset - HEADER_BYTES;
    try (var content =
        new ZstdInputStreamNoFinalizer(
            new ByteArrayInputStream(bytes, HEADER_BYTES, frameBytes),
            RecyclingBufferPool.INSTANCE)) {
      int contentBytes =
          Math.clamp(
              Zstd.getFrameContentSize(bytes, HEADER_BYTES, frameBytes), 0, MAX_CONTENT_BYTES);
      return decode.apply(new Decoder(content, contentBytes), dataOffset);
    } catch (RuntimeException e) {
      throw new DamagedObjectException(key, "cannot be decoded (" + e + ")");
    }
  }

  private static byte[] computeChecksum(byte[] bytes, int length) {
    MessageDigest digest = Sha256.createDigest();
    digest.update(bytes, 0, length);
    return digest.digest();
  }
}
