package io.puffinwal.bench.load.command;

import io.puffinwal.bench.load.floor.QuorumProbe;
import io.puffinwal.console.UnitConverters;
import io.puffinwal.protocol.text.Units;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The flags of {@code bench floor} under load. */
final class QuorumProbeOptions {
  private static final Duration MIN_INTERVAL = Duration.ofNanos(10_000);
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(10);

  @Option(
      names = "--byte-rate",
      required = true,
      paramLabel = "SIZE",
      converter = UnitConverters.ByteSize.class,
      description =
          "Writes this many bytes per second to each of three peers, and times each write until two have answered. No disk probe.")
  private long bytesPerSecond;

  @Option(
      names = "--interval",
      paramLabel = "DURATION",
      converter = UnitConverters.TimeSpan.class,
      description = "Time between the writes of --byte-rate. Default: 2ms.")
  private Duration interval = Duration.ofMillis(2);

  @Option(
      names = "--warm-up",
      paramLabel = "DURATION",
      converter = UnitConverters.TimeSpan.class,
      description = "Time at --byte-rate before the measurement. Default: 2s.")
  private Duration warmUp = Duration.ofSeconds(2);

  QuorumProbe.Schedule createSchedule(Duration duration) {
    if (interval.compareTo(MIN_INTERVAL) < 0 || interval.compareTo(duration) > 0) {
      throw RunOptions.createUsageError(
          "--interval is %s; expected 10us up to --duration"
              .formatted(Units.formatDuration(interval)));
    }
    long writeBytes = Math.round(bytesPerSecond * (interval.toNanos() / 1e9));
    if (writeBytes < 1 || writeBytes > QuorumProbe.MAX_WRITE_BYTES) {
      throw RunOptions.createUsageError(
          "--byte-rate times --interval is %d bytes per write; expected 1B up to 16MiB"
              .formatted(writeBytes));
    }
    return createSchedule((int) writeBytes, interval, warmUp, duration);
  }

  static QuorumProbe.Schedule createSchedule(
      int writeBytes, Duration interval, Duration warmUp, Duration duration) {
    long warmUpWriteCount = warmUp.dividedBy(interval);
    long writeCount = duration.dividedBy(interval);
    if (warmUpWriteCount + writeCount > QuorumProbe.MAX_WRITE_COUNT) {
      throw RunOptions.createUsageError(
          "--warm-up and --duration hold %,d intervals; the limit is %,d"
              .formatted(warmUpWriteCount + writeCount, QuorumProbe.MAX_WRITE_COUNT));
    }
    return new QuorumProbe.Schedule(
        writeBytes, interval, (int) warmUpWriteCount, (int) writeCount, RESPONSE_TIMEOUT);
  }
}
