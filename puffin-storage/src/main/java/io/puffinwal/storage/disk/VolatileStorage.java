package io.puffinwal.storage.disk;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Recognizes mounts that acknowledge an fsync but lose their content with the power. */
public final class VolatileStorage {
  private static final Set<String> MEMORY_TYPES =
      Set.of("tmpfs", "ramfs", "devtmpfs", "hugetlbfs", "rootfs");
  private static final Pattern MEMORY_DEVICE = Pattern.compile("/dev/z?ram[0-9]+(p[0-9]+)?");

  /** These options of overlayfs, ext4, Btrfs, F2FS and CIFS omit the sync or the device's flush. */
  private static final Set<String> NO_SYNC_OPTIONS =
      Set.of(
          "volatile",
          "fsync=volatile",
          "nobarrier",
          "barrier=0",
          "fsync_mode=nobarrier",
          "nostrictsync");

  private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\([0-7]{3})");
  private static final String UPPER_DIRECTORY_OPTION = "upperdir=";

  private record Mount(String device, String mountPoint, String type, List<String> options) {}

  private VolatileStorage() {}

  /** Fails if a sync in {@code directory}, which need not exist yet, is not durable. */
  public static void requireDurable(Path directory) throws IOException {
    Path existing = directory.toAbsolutePath();
    while (!Files.exists(existing)) {
      existing = Objects.requireNonNull(existing.getParent());
    }
    String mountTable =
        new String(Files.readAllBytes(Path.of("/proc/self/mounts")), StandardCharsets.UTF_8);
    String cause = findVolatileCause(existing.toRealPath().toString(), mountTable);
    if (cause != null) {
      throw new IOException(
          ("Data directory is on a volatile file system, which loses acknowledged records at a power loss: "
                  + "path=%s %s. Use another mount, or set 'storage.allowVolatile: true' for a test.")
              .formatted(directory, cause));
    }
  }

  /** {@code mountTable} has the format of /proc/self/mounts. */
  static @Nullable String findVolatileCause(String realPath, String mountTable) {
    Mount mount = findMount(realPath, mountTable);
    if (mount == null) {
      return null;
    }
    if (MEMORY_TYPES.contains(mount.type()) || MEMORY_DEVICE.matcher(mount.device()).matches()) {
      return "type=%s device=%s".formatted(mount.type(), mount.device());
    }
    for (String option : mount.options()) {
      if (NO_SYNC_OPTIONS.contains(option)) {
        return "type=%s option=%s".formatted(mount.type(), option);
      }
    }
    for (String option : mount.options()) {
      if (option.startsWith(UPPER_DIRECTORY_OPTION)) {
        // In a container, that path belongs to the host and resolves to the overlay itself.
        String upperDirectory = parsePath(option.substring(UPPER_DIRECTORY_OPTION.length()));
        return mount.equals(findMount(upperDirectory, mountTable))
            ? null
            : findVolatileCause(upperDirectory, mountTable);
      }
    }
    return null;
  }

  /** Returns the last of the mounts with the longest mount point above {@code path}. */
  private static @Nullable Mount findMount(String path, String mountTable) {
    return mountTable
        .lines()
        .map(line -> line.split(" ", -1))
        .map(
            fields ->
                new Mount(
                    fields[0], parsePath(fields[1]), fields[2], List.of(fields[3].split(","))))
        .filter(
            mount ->
                mount.mountPoint().equals("/") || (path + "/").startsWith(mount.mountPoint() + "/"))
        .reduce(
            (earlier, later) ->
                later.mountPoint().startsWith(earlier.mountPoint()) ? later : earlier)
        .orElse(null);
  }

  private static String parsePath(String field) {
    return OCTAL_ESCAPE
        .matcher(field)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(Character.toString(Integer.parseInt(match.group(1), 8))));
  }
}
