package io.puffinwal.bench.load.result;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.JsonNode;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** One JSON line of a process's result file. Every prefix of a file is a valid partial result. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(ResultLine.Header.class),
  @JsonSubTypes.Type(ResultLine.Start.class),
  @JsonSubTypes.Type(ResultLine.Second.class),
  @JsonSubTypes.Type(ResultLine.Ownership.class),
  @JsonSubTypes.Type(ResultLine.Serving.class),
  @JsonSubTypes.Type(ResultLine.MemberLoss.class),
  @JsonSubTypes.Type(ResultLine.LogCounts.class),
  @JsonSubTypes.Type(ResultLine.Message.class),
  @JsonSubTypes.Type(ResultLine.End.class)
})
public sealed interface ResultLine {
  /** What the processes of one run have in common. */
  record RunDescription(
      String runId,
      String driver,
      int processCount,
      int warmUpSeconds,
      int measuredSeconds,
      JsonNode workload) {}

  /** The first line. */
  record Header(RunDescription run, int processIndex) implements ResultLine {}

  /** The wall-clock time of second 0. */
  record Start(long epochMillis) implements ResultLine {}

  /**
   * Measurements to add to those of {@code second}, which is negative during the warm-up.
   * Histograms are in HdrHistogram's compressed encoding, in Base64. {@code stageTimes} holds the
   * rows of {@link StageTimes}.
   */
  record Second(
      int second,
      Map<Latency, String> histograms,
      Map<Counter, Long> counters,
      @Nullable Map<Integer, long[]> stageTimes)
      implements ResultLine {
    static Second encodeMeasurements(int second, Measurements measurements) {
      var histograms = new EnumMap<Latency, String>(Latency.class);
      measurements
          .getHistograms()
          .forEach((latency, histogram) -> histograms.put(latency, encodeHistogram(histogram)));
      var counters = new EnumMap<Counter, Long>(Counter.class);
      for (Counter counter : Counter.values()) {
        if (measurements.getCount(counter) != 0) {
          counters.put(counter, measurements.getCount(counter));
        }
      }
      return new Second(second, histograms, counters, measurements.getStageTimes().getRows());
    }

    void addTo(Measurements measurements) throws DataFormatException {
      for (var entry : histograms.entrySet()) {
        var encoded = ByteBuffer.wrap(Base64.getDecoder().decode(entry.getValue()));
        measurements
            .getHistogram(entry.getKey())
            .add(Histogram.decodeFromCompressedByteBuffer(encoded, 0));
      }
      counters.forEach(measurements::addCount);
      if (stageTimes != null) {
        measurements.getStageTimes().addRows(stageTimes);
      }
    }

    private static String encodeHistogram(Histogram histogram) {
      var buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
      int length = histogram.encodeIntoCompressedByteBuffer(buffer);
      return Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length));
    }
  }

  /**
   * What one owner of a log has observed. A later line for the same epoch replaces it.
   *
   * @param recoveredEnd the end sequence that its recovery settled
   * @param ackedEnd one above its last acknowledged sequence
   * @param firstRejected its lowest rejected sequence, or {@code Long.MAX_VALUE}
   */
  record Ownership(int logIndex, long epoch, long recoveredEnd, long ackedEnd, long firstRejected)
      implements ResultLine {}

  /**
   * When a member of a group has accepted the requests of a log. A later line for the same epoch
   * replaces it.
   *
   * @param stopNanos {@code Long.MAX_VALUE} if it still does
   * @param isVerified whether it has compared the log's final state with the arrivals
   */
  record Serving(
      int logIndex,
      long epoch,
      int processIndex,
      long startNanos,
      long stopNanos,
      boolean isVerified)
      implements ResultLine {}

  /** A member of a group is paused or killed. */
  record MemberLoss(int processIndex, long timeNanos) implements ResultLine {}

  /** The records of one log that were scheduled, and acknowledged, in the measured interval. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record LogCount(int logIndex, long offeredCount, long ackedCount) {
    LogCount addCounts(LogCount other) {
      return new LogCount(
          logIndex, offeredCount + other.offeredCount, ackedCount + other.ackedCount);
    }
  }

  /** One entry for each period of ownership on one generator thread. */
  record LogCounts(List<LogCount> logs) implements ResultLine {}

  /**
   * The description of a violation or of a failure.
   *
   * @param kind the operation and the exception's class, if an operation has failed
   */
  record Message(boolean violation, String text, @Nullable String kind) implements ResultLine {
    public Message(boolean violation, String text) {
      this(violation, text, null);
    }
  }

  /** The last line of a process that finished. */
  record End() implements ResultLine {}
}
