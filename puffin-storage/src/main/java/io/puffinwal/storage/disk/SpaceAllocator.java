package io.puffinwal.storage.disk;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** Allocates a file's blocks without writing them, for which the JDK has no method. */
@SuppressWarnings("restricted")
final class SpaceAllocator {
  private static final int O_RDWR = 2;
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

  private SpaceAllocator() {}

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
