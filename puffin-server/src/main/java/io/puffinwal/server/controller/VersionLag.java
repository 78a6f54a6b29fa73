package io.puffinwal.server.controller;

/** Counts the ticks for which a node reports one outdated version of the cluster state. */
final class VersionLag {
  private long version;
  private long lagTicks;

  /** A {@code reportedVersion} of 0 is unknown, and never outdated. */
  void advanceTick(long reportedVersion, long currentVersion) {
    boolean isLagging = reportedVersion == version && isBefore(currentVersion);
    lagTicks = isLagging ? lagTicks + 1 : 0;
    version = reportedVersion;
  }

  boolean isBefore(long otherVersion) {
    return version > 0 && version < otherVersion;
  }

  long getVersion() {
    return version;
  }

  long getLagTicks() {
    return lagTicks;
  }
}
