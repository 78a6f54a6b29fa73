package io.puffinwal.storage.disk;

/** A change to a file that was not made through its {@link Disk}. */
public record FileChange(String fileName, Kind kind) {
  /** What differs from the file that the disk expects. */
  public enum Kind {
    MISSING,
    /** The attributes cannot be read. */
    INACCESSIBLE,
    /** The name refers to another inode. */
    REPLACED,
    RESIZED,
    /** Only the modification time differs; the content may be intact. */
    MODIFIED,
    /** Changed after the previous process's last check, by that process or another. */
    UNVERIFIED
  }
}
