package io.puffinwal.storage.disk;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** Allocates a file's blocks without writing them, for which the JDK has no method. */
@SuppressWarnings("restricted")
final class SpaceAllocator {
  private static final int O_RDWR = 2;
  private static final int AT_FDCWD = -100;

  // The layout of struct statx is the same on all architectures.
  private static final int STATX_BYTES = 256;
  private static final int STATX_BLOCKS = 0x400;
  private static final int STX_BLOCKS_OFFSET = 48;
  private static final int STX_BLOCK_BYTES = 512;

  private static final MethodHandle OPEN =
      NativeMemory.linkFunction(
          "open", ValueLayout.JAVA_INT, ValueLayout.ADDRESS, ValueLayout.JAVA_INT);
  private static final MethodHandle CLOSE =
      NativeMemory.linkFunction("close", ValueLayout.JAVA_INT, ValueLayout.JAVA_INT);
  private static final MethodHandle FALLOCATE =
      NativeMemory.linkFunction(
          "posix_fallocate",
          ValueLayout.JAVA_INT,
          ValueLayout.JAVA_INT,
          ValueLayout.JAVA_LONG,
          ValueLayout.JAVA_LONG);

  /** {@link SpaceAllocator#allocateSpace}, or a test's model of a file system. */
  interface Allocation {
    void allocateSpace(Path file, long sizeBytes) throws IOException;
  }

  private SpaceAllocator() {}

  /**
   * Allocates the holes of {@code file}. XFS reserves space for the whole range first, so on a full
   * volume that call fails even for a file without holes.
   */
  static void allocateHoles(Path file, long sizeBytes, Allocation allocation) throws IOException {
    try {
      allocation.allocateSpace(file, sizeBytes);
    } catch (IOException e) {
      if (readAllocatedBytes(file) < sizeBytes) {
        throw e;
      }
    }
  }

  /** Returns 0 if the file's attributes cannot be read. */
  private static long readAllocatedBytes(Path file) {
    MethodHandle statx =
        NativeMemory.linkFunction(
            "statx",
            ValueLayout.JAVA_INT,
            ValueLayout.JAVA_INT,
            ValueLayout.ADDRESS,
            ValueLayout.JAVA_INT,
            ValueLayout.JAVA_INT,
            ValueLayout.ADDRESS);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(STATX_BYTES, Long.BYTES);
      int _ =
          (int)
              statx.invokeExact(
                  AT_FDCWD, arena.allocateFrom(file.toString()), 0, STATX_BLOCKS, attributes);
      return attributes.get(ValueLayout.JAVA_LONG, STX_BLOCKS_OFFSET) * STX_BLOCK_BYTES;
    } catch (Throwable e) {
      throw new LinkageError("Native call failed: path=" + file, e);
    }
  }

  /** Allocates the first {@code sizeBytes} of {@code file}, so that no write there needs space. */
  static void allocateSpace(Path file, long sizeBytes) throws IOException {
    int descriptor;
    int errorNumber = 0;
    try (Arena arena = Arena.ofConfined()) {
      descriptor = (int) OPEN.invokeExact(arena.allocateFrom(file.toString()), O_RDWR);
      if (descriptor >= 0) {
        errorNumber = (int) FALLOCATE.invokeExact(descriptor, 0L, sizeBytes);
        int _ = (int) CLOSE.invokeExact(descriptor);
      }
    } catch (Throwable e) {
      throw new LinkageError("Native call failed: path=" + file, e);
    }
    if (descriptor < 0) {
      throw new IOException("Cannot open a file for writing: path=" + file);
    }
    if (errorNumber != 0) {
      throw new IOException(
          "Cannot allocate space: path=%s sizeBytes=%d errno=%d"
              .formatted(file, sizeBytes, errorNumber));
    }
  }
}
