package io.puffinwal.storage.disk;

import java.util.Map;

/**
 * The result of {@link Disk#checkFiles}.
 *
 * @param changes by file name, the changes that were not made through the {@link Disk}
 * @param stamps by file name, a hash of the name, inode number, size and inode change time. No
 *     program can set that time, so a copy or a write always changes the stamp
 */
public record FileCheck(Map<String, Change> changes, Map<String, Long> stamps) {
  /** What differs from the file that the disk expects. */
  public enum Change {
    MISSING,
    /** The attributes cannot be read. */
    INACCESSIBLE,
    /** The name refers to another inode. */
    REPLACED,
    RESIZED,
    /** Only the change time differs; the content may be intact. */
    MODIFIED
  }
}
