package io.puffinwal.bench.load.floor;

import io.puffinwal.bench.load.generator.TrafficPlan;
import io.puffinwal.bench.load.result.Counter;
import io.puffinwal.bench.load.result.Latency;
import io.puffinwal.bench.load.result.MeasurementBuffer;
import io.puffinwal.bench.load.result.Measurements;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.List;

/**
 * Sends one process's share of a workload's payload bytes to an echo server in each zone that is
 * up. The server in the process's own zone returns the bytes of its tailing readers.
 */
public final class TcpBaseline implements QuorumProbe.MessageSizes {
  /** The zone receives nothing in the seconds [startSecond, endSecond). */
  public record Outage(int zoneIndex, int startSecond, int endSecond) {}

  private final TrafficPlan traffic;
  private final QuorumProbe.Schedule schedule;
  private final int localZoneIndex;

  // By write index. They are computed in advance, so that the run allocates nothing.
  private final int[] requestBytes;
  private final int[] tailedBytes;
  private final int[] downZoneMasks;

  /** Ignores {@code schedule.writeBytes()}. */
  public TcpBaseline(
      TrafficPlan traffic,
      QuorumProbe.Schedule schedule,
      int localZoneIndex,
      List<Outage> outages) {
    this.traffic = traffic;
    this.schedule = schedule;
    this.localZoneIndex = localZoneIndex;
    requestBytes = new int[schedule.warmUpWriteCount() + schedule.writeCount()];
    tailedBytes = new int[requestBytes.length];
    downZoneMasks = new int[requestBytes.length];
    for (int index = 0; index < requestBytes.length; index++) {
      TrafficPlan.Traffic rates = traffic.getTraffic(getTimeNanos(index));
      requestBytes[index] = (int) Math.round(rates.appendedBytes() * getIntervalSeconds());
      tailedBytes[index] = (int) Math.round(rates.tailedBytes() * getIntervalSeconds());
      double second = getTimeNanos(index) / 1e9;
      for (Outage outage : outages) {
        if (second >= outage.startSecond() && second < outage.endSecond()) {
          downZoneMasks[index] |= 1 << outage.zoneIndex();
        }
      }
    }
  }

  @Override
  public int getRequestBytes(int peerIndex, int writeIndex) {
    return (downZoneMasks[writeIndex] & (1 << peerIndex)) == 0 ? requestBytes[writeIndex] : 0;
  }

  @Override
  public int getResponseBytes(int peerIndex, int writeIndex) {
    return QuorumProbe.RESPONSE_BYTES + (peerIndex == localZoneIndex ? tailedBytes[writeIndex] : 0);
  }

  /** Records each write's latency once for every record that it stands for. */
  public void measureWrites(
      List<InetSocketAddress> peers, Instant startTime, MeasurementBuffer buffer)
      throws IOException, InterruptedException {
    long[] latencyMicros =
        QuorumProbe.measureQuorumMicros(
            peers, schedule, this, startTime.plusNanos(getTimeNanos(0)));
    double recordFraction = 0.5;
    for (int index = 0; index < latencyMicros.length; index++) {
      long timeNanos = getTimeNanos(index);
      recordFraction +=
          requestBytes[index] == 0
              ? 0
              : traffic.getTraffic(timeNanos).appendedRecords() * getIntervalSeconds();
      int recordCount = (int) recordFraction;
      recordFraction -= recordCount;
      buffer.recordMicros(Latency.UNMOVED_APPEND, timeNanos, latencyMicros[index], recordCount);
      if (latencyMicros[index] == Measurements.INFINITE_MICROS) {
        buffer.addCount(Counter.TIMED_OUT_RECORDS, timeNanos, recordCount);
      } else {
        long ackedNanos = timeNanos + latencyMicros[index] * 1000;
        buffer.addCount(Counter.ACKED_RECORDS, ackedNanos, recordCount);
        buffer.addCount(Counter.ACKED_BYTES, ackedNanos, requestBytes[index]);
      }
    }
  }

  private long getTimeNanos(int writeIndex) {
    return (writeIndex - schedule.warmUpWriteCount()) * schedule.interval().toNanos();
  }

  private double getIntervalSeconds() {
    return schedule.interval().toNanos() / 1e9;
  }
}
