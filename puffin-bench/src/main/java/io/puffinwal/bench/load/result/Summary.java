package io.puffinwal.bench.load.result;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of a run, as printed by {@code --output json}; docs/reference/benchmarking.md defines
 * each field. Rates and latencies exclude the warm-up. Failure and violation counts include it.
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Summary(
    long ackedRecordsPerSecond,
    double ackedMegabytesPerSecond,
    long minAckedRecordsPerSecond,
    long maxAckedRecordsPerSecond,
    Percentiles latencyMs,
    double worstWindowP99Ms,
    double worstWindowP999Ms,
    int worstWindowStartSecond,
    long failedCount,
    long violationCount,
    long fencedCount,
    long operationFailureCount,
    long unverifiedLogCount,
    int measuredSeconds,
    int excludedWarmUpSeconds,
    @Nullable Percentiles warmUpLatencyMs,
    @Nullable Percentiles unmovedLatencyMs,
    @Nullable Percentiles movedLatencyMs,
    @Nullable Percentiles bulkLatencyMs,
    @Nullable Percentiles deliveryLatencyMs,
    @Nullable Percentiles takeoverMs,
    @Nullable Percentiles takeoverFirstAppendMs,
    @Nullable Percentiles replayMs,
    List<MassTakeover> massTakeovers,
    @Nullable Group group,
    List<IntervalSummary> phases,
    List<IntervalSummary> slowestSeconds,
    @Nullable List<IntervalSummary> seconds,
    @Nullable Fairness fairness,
    @Nullable Percentiles schedulerDelayMs,
    @Nullable Double clientCpuMicrosPerRecord,
    @Nullable Double generatorThreadCpuMicrosPerRecord,
    @Nullable Double libraryCpuMicrosPerRecord,
    long clientGcMillis,
    @Nullable Double nodeCpuMicrosPerRecord,
    @Nullable Double nodeDiskBytesPerPayloadByte,
    double initialOpenSeconds,
    double finalCheckSeconds,
    double finalCheckMegabytesPerSecond,
    Map<String, Long> totals,
    String driver,
    String startTime,
    int processCount,
    int unfinishedProcessCount,
    List<String> violations,
    List<String> failures,
    JsonNode workload) {

  /** Both distributions start at the takeover order and have one value per log. */
  public record MassTakeover(int second, Percentiles writableMs, Percentiles firstAppendMs) {}

  /**
   * The moves of an owner group. It is absent unless the results of all processes are merged.
   *
   * @param movePauseMs from the last request that an owner accepts until its successor serves
   */
  public record Group(List<Failover> failovers, Percentiles movePauseMs) {}

  /** {@code readyMs} has one value per log of the failed members: until another one serves it. */
  public record Failover(int second, Percentiles readyMs) {}

  /** Returns true if everything selected for verification was read back and found correct. */
  @JsonIgnore
  public boolean isVerified() {
    return violationCount == 0 && unverifiedLogCount == 0;
  }
}
