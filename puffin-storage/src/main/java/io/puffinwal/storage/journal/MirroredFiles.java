package io.puffinwal.storage.journal;

import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.storage.disk.Disk;
import io.puffinwal.storage.disk.RetryingReader;
import io.puffinwal.storage.stream.FailureLatch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One checksummed value in two files. They are overwritten one after the other, the newest last,
 * and a write is durable only after both. So either copy alone holds every durable write.
 */
final class MirroredFiles<T> {
  private static final Logger LOGGER = LoggerFactory.getLogger(MirroredFiles.class);

  /** A larger file is not a copy, and is not loaded. */
  private static final int MAX_FILE_BYTES = 64 << 20;

  private final Disk disk;
  private final int minFileBytes;

  /** The files that can be overwritten in place. */
  private final Map<String, Long> usableFileSizes = new HashMap<>();

  /** Oldest first. */
  private final List<T> intactValues = new ArrayList<>();

  private List<String> writeOrder;
  private List<Runnable> pendingCallbacks = new ArrayList<>();
  private byte[] pendingContent = new byte[0];
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private boolean isWriting;

  /**
   * Reads both copies. Blocks.
   *
   * @param minFileBytes allocated for each copy, so that a write up to this size needs no space
   * @param decoder throws {@link MalformedDataException} for a damaged copy
   * @throws IOException if no copy is known to be intact, but an unreadable one may be
   */
  MirroredFiles(
      RetryingReader reader,
      List<String> fileNames,
      int minFileBytes,
      Function<byte[], T> decoder,
      Comparator<T> ageOrder)
      throws IOException {
    disk = reader.disk();
    this.minFileBytes = minFileBytes;
    writeOrder = fileNames;
    Map<String, Long> fileSizes = disk.listFiles();
    IOException readFailure = null;
    for (String fileName : fileNames) {
      long sizeBytes = fileSizes.getOrDefault(fileName, 0L);
      if (sizeBytes < minFileBytes || sizeBytes > MAX_FILE_BYTES) {
        continue;
      }
      usableFileSizes.put(fileName, sizeBytes);
      disk.syncFileBlocking(fileName);
      byte[] content = new byte[(int) sizeBytes];
      try {
        reader.readFully(List.of(new Disk.Read(fileName, 0, content.length, content, 0)));
        T value = decoder.apply(content);
        if (intactValues.isEmpty() || ageOrder.compare(value, intactValues.getLast()) >= 0) {
          intactValues.addLast(value);
          writeOrder = fileName.equals(fileNames.getLast()) ? fileNames : fileNames.reversed();
        } else {
          intactValues.addFirst(value);
        }
      } catch (MalformedDataException e) {
        LOGGER.warn("One of two copies is damaged: file={} cause={}", fileName, e.getMessage());
      } catch (IOException e) {
        LOGGER.warn(
            "One of two copies is unreadable: file={} cause={}",
            fileName,
            String.valueOf(e.getCause()));
        readFailure = e;
      }
    }
    if (intactValues.isEmpty() && readFailure != null) {
      throw readFailure;
    }
  }

  /** Returns the values of the copies that were intact when they were read, oldest first. */
  List<T> getIntactValues() {
    return intactValues;
  }

  /** Writes {@code content}, or that of a later call, to the start of both files. */
  void writeContent(byte[] content, FailureLatch latch, Runnable onDurable) {
    if (content.length > MAX_FILE_BYTES / 2) {
      throw new IllegalArgumentException(
          "Value is too large: files=%s sizeBytes=%d limit=%d"
              .formatted(writeOrder, content.length, MAX_FILE_BYTES / 2));
    }
    pendingContent = content;
    pendingCallbacks.add(onDurable);
    startPendingWrite(latch);
  }

  boolean isWriting() {
    return isWriting;
  }

  private void startPendingWrite(FailureLatch latch) {
    if (isWriting || pendingCallbacks.isEmpty() || latch.isStopped()) {
      return;
    }
    isWriting = true;
    List<Runnable> callbacks = pendingCallbacks;
    pendingCallbacks = new ArrayList<>();
    int length = (pendingContent.length + disk.getBlockBytes() - 1) & -disk.getBlockBytes();
    if (length > buffer.capacity()) {
      buffer = disk.allocateBuffer(length);
    }
    buffer.clear().put(Arrays.copyOf(pendingContent, length)).flip();
    writeCopy(
        writeOrder.getFirst(),
        latch,
        () -> writeCopy(writeOrder.getLast(), latch, () -> finishWrite(latch, callbacks)));
  }

  private void finishWrite(FailureLatch latch, List<Runnable> callbacks) {
    isWriting = false;
    callbacks.forEach(Runnable::run);
    startPendingWrite(latch);
  }

  private void writeCopy(String fileName, FailureLatch latch, Runnable onDurable) {
    if (usableFileSizes.getOrDefault(fileName, 0L) < buffer.limit()) {
      long sizeBytes = buffer.limit() <= minFileBytes ? minFileBytes : 2L * buffer.limit();
      usableFileSizes.put(fileName, sizeBytes);
      disk.createFile(
          fileName,
          sizeBytes,
          true,
          latch.createCompletion(() -> writeCopy(fileName, latch, onDurable)));
      return;
    }
    ByteBuffer[] buffers = {buffer.duplicate()};
    disk.write(fileName, 0, buffers, Disk.IoClass.MAINTENANCE, latch.createCompletion(onDurable));
  }
}
