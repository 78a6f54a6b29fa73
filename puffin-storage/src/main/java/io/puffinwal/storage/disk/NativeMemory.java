package io.puffinwal.storage.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;

/**
 * Allocates huge pages. The JDK's allocators touch memory before it can be advised, and delay every
 * safepoint while they do. See journal/prefix-release.md.
 */
@SuppressWarnings("restricted")
final class NativeMemory {
  private static final long HUGE_PAGE_BYTES = 2 << 20;
  private static final int MADV_HUGEPAGE = 14;
  private static final MethodHandle ALIGNED_ALLOC =
      linkFunction("aligned_alloc", ADDRESS, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle MADVISE =
      linkFunction("madvise", JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT);
  private static final MethodHandle MEMSET =
      linkFunction("memset", ADDRESS, ADDRESS, JAVA_INT, JAVA_LONG);
  private static final MethodHandle FREE = linkFunction("free", FunctionDescriptor.ofVoid(ADDRESS));

  private NativeMemory() {}

  /** Returns a zeroed, resident buffer, which is freed once it is unreachable. */
  static ByteBuffer allocateHugePages(int sizeBytes) {
    long roundedBytes = Math.ceilDiv(sizeBytes, HUGE_PAGE_BYTES) * HUGE_PAGE_BYTES;
    MemorySegment address;
    try {
      address = (MemorySegment) ALIGNED_ALLOC.invokeExact(HUGE_PAGE_BYTES, roundedBytes);
      if (!address.equals(MemorySegment.NULL)) {
        // The advice is only a hint.
        int _ = (int) MADVISE.invokeExact(address, roundedBytes, MADV_HUGEPAGE);
        var _ = (MemorySegment) MEMSET.invokeExact(address, 0, roundedBytes);
      }
    } catch (Throwable e) {
      throw new LinkageError("Native call failed: sizeBytes=" + sizeBytes, e);
    }
    if (address.equals(MemorySegment.NULL)) {
      throw new OutOfMemoryError("Cannot allocate native memory: sizeBytes=" + sizeBytes);
    }
    return address.reinterpret(sizeBytes, Arena.ofAuto(), NativeMemory::freeMemory).asByteBuffer();
  }

  private static void freeMemory(MemorySegment address) {
    try {
      FREE.invokeExact(address);
    } catch (Throwable e) {
      throw new LinkageError("Native call failed: address=" + address, e);
    }
  }

  /** Links a function of the C library. */
  static MethodHandle linkFunction(String name, ValueLayout result, ValueLayout... parameters) {
    return linkFunction(name, FunctionDescriptor.of(result, parameters));
  }

  private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }
}
