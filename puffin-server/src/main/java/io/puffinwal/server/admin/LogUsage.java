package io.puffinwal.server.admin;

/**
 * The size and the append rate of one log, over all its segments and in one zone.
 *
 * @param limitBytes 0 if the log has no limit
 * @param isRefused whether appends are refused for that limit
 * @param writerPrincipal that of the last writer that appended; empty if unknown or without TLS
 * @param writerHost empty if unknown
 */
public record LogUsage(
    String name,
    long retainedBytes,
    long retainedRecordCount,
    double bytesPerSecond,
    double recordsPerSecond,
    long limitBytes,
    boolean isRefused,
    String writerPrincipal,
    String writerHost) {
  /** Adds the usage of a later segment of the same log. */
  LogUsage addSegment(LogUsage later) {
    LogUsage written = later.writerHost.isEmpty() ? this : later;
    return new LogUsage(
        name,
        retainedBytes + later.retainedBytes,
        retainedRecordCount + later.retainedRecordCount,
        bytesPerSecond + later.bytesPerSecond,
        recordsPerSecond + later.recordsPerSecond,
        later.limitBytes,
        later.isRefused,
        written.writerPrincipal,
        written.writerHost);
  }
}
