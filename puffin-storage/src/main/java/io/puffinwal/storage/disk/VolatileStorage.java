package io.puffinwal.storage.disk;

import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;

/** Recognizes file systems that acknowledge an fsync but lose their content with the power. */
public final class VolatileStorage {
  private static final Set<String> MEMORY_TYPES =
      Set.of("tmpfs", "ramfs", "devtmpfs", "hugetlbfs", "rootfs");
  private static final Pattern MEMORY_DEVICE = Pattern.compile("/dev/z?ram[0-9]+(p[0-9]+)?");

  private VolatileStorage() {}

  /** Fails if {@code directory}, which need not exist yet, is held in memory. */
  public static void requireDurable(Path directory) throws IOException {
    Path existing = directory.toAbsolutePath();
    while (!Files.exists(existing)) {
      existing = Objects.requireNonNull(existing.getParent());
    }
    FileStore fileStore = Files.getFileStore(existing);
    if (isVolatile(fileStore.type(), fileStore.name())) {
      throw new IOException(
          ("Data directory is on a volatile file system, which loses acknowledged records at a reboot: "
                  + "path=%s type=%s device=%s. Use a disk, or set 'storage.allowVolatile: true' for a test.")
              .formatted(directory, fileStore.type(), fileStore.name()));
    }
  }

  static boolean isVolatile(String fileSystemType, String deviceName) {
    return MEMORY_TYPES.contains(fileSystemType) || MEMORY_DEVICE.matcher(deviceName).matches();
  }
}
