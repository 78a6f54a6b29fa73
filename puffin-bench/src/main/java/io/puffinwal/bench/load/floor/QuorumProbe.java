package io.puffinwal.bench.load.floor;

import io.puffinwal.bench.load.result.Measurements;
import io.puffinwal.bench.load.result.Percentiles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Writes to three {@link EchoServer}s at a fixed interval, and times each write from its scheduled
 * time until two have answered. Every connection has its own sending and receiving thread, so a
 * slow server delays neither the schedule nor the other two. Nothing is allocated during the run.
 */
public final class QuorumProbe {
  public static final int PEER_COUNT = 3;
  public static final int MAX_WRITE_BYTES = EchoConnection.MAX_MESSAGE_BYTES;
  public static final int MAX_WRITE_COUNT = 5_000_000;

  static final int RESPONSE_BYTES = 8;
  private static final Duration WINDOW = Duration.ofSeconds(10);
  private static final Duration WINDOW_STEP = Duration.ofSeconds(1);

  /**
   * The first writes are not reported. {@code timeout} is the wait for responses after the last.
   */
  public record Schedule(
      int writeBytes, Duration interval, int warmUpWriteCount, int writeCount, Duration timeout) {}

  /** A write without a response has infinite latency. {@code peerMs} is in the peers' order. */
  public record Result(
      Percentiles quorumMs, double worstWindowP99Ms, List<Percentiles> peerMs, int writeBytes) {}

  /** The sizes of each write's messages. */
  public interface MessageSizes {
    /** Returns 0 to skip the peer. */
    int getRequestBytes(int peerIndex, int writeIndex);

    default int getResponseBytes(int peerIndex, int writeIndex) {
      return RESPONSE_BYTES;
    }
  }

  private final Schedule schedule;
  private final MessageSizes sizes;
  private final long intervalNanos;
  private final int totalWriteCount;
  private final List<Peer> peers = new ArrayList<>();

  /** Written before the threads start. */
  private long startNanoTime;

  private QuorumProbe(Schedule schedule, MessageSizes sizes) {
    this.sizes = sizes;
    this.schedule = schedule;
    intervalNanos = schedule.interval().toNanos();
    totalWriteCount = schedule.warmUpWriteCount() + schedule.writeCount();
  }

  /** Fails if a connection cannot be opened or breaks. */
  public static Result measureWrites(List<InetSocketAddress> addresses, Schedule schedule)
      throws IOException, InterruptedException {
    var probe = new QuorumProbe(schedule, (_, _) -> schedule.writeBytes());
    probe.runWrites(addresses, Instant::now);
    return probe.summarizeLatencies();
  }

  /** Returns the latency of every write, the first of which is due at {@code firstWriteTime}. */
  static long[] measureQuorumMicros(
      List<InetSocketAddress> addresses,
      Schedule schedule,
      MessageSizes sizes,
      Instant firstWriteTime)
      throws IOException, InterruptedException {
    var probe = new QuorumProbe(schedule, sizes);
    probe.runWrites(addresses, () -> firstWriteTime);
    return IntStream.range(0, probe.totalWriteCount).mapToLong(probe::getQuorumMicros).toArray();
  }

  private void runWrites(List<InetSocketAddress> addresses, Supplier<Instant> firstWriteTime)
      throws IOException, InterruptedException {
    List<Thread> receivers = new ArrayList<>();
    try {
      for (InetSocketAddress address : addresses) {
        peers.add(new Peer(peers.size(), address));
      }
      startNanoTime =
          Duration.between(Instant.now(), firstWriteTime.get()).toNanos() + System.nanoTime();
      for (Peer peer : peers) {
        receivers.add(Thread.ofPlatform().daemon().start(peer::receiveResponses));
        Thread.ofPlatform().daemon().start(peer::sendRequests);
      }
      long deadlineNanoTime = getScheduledNanoTime(totalWriteCount) + schedule.timeout().toNanos();
      for (Thread receiver : receivers) {
        receiver.join(Duration.ofNanos(deadlineNanoTime - System.nanoTime()));
      }
      for (Peer peer : peers) {
        IOException failure = peer.failure;
        if (failure != null) {
          throw EchoConnection.describeFailure(peer.address, failure);
        }
      }
    } finally {
      peers.forEach(peer -> peer.connection.close());
    }
    for (Thread receiver : receivers) {
      receiver.join();
    }
  }

  private long getScheduledNanoTime(int writeIndex) {
    return startNanoTime + writeIndex * intervalNanos;
  }

  private Result summarizeLatencies() {
    int firstIndex = schedule.warmUpWriteCount();
    int windowWrites = Math.clamp(WINDOW.toNanos() / intervalNanos, 1, schedule.writeCount());
    int stepWrites = Math.clamp(WINDOW_STEP.toNanos() / intervalNanos, 1, schedule.writeCount());
    double worstP99 = 0;
    for (int start = firstIndex; start + windowWrites <= totalWriteCount; start += stepWrites) {
      Percentiles window = computePercentiles(this::getQuorumMicros, start, start + windowWrites);
      worstP99 = Math.max(worstP99, window.p99());
    }
    return new Result(
        computePercentiles(this::getQuorumMicros, firstIndex, totalWriteCount),
        worstP99,
        peers.stream()
            .map(
                peer ->
                    computePercentiles(
                        index -> peer.latencyMicros[index], firstIndex, totalWriteCount))
            .toList(),
        schedule.writeBytes());
  }

  private long getQuorumMicros(int writeIndex) {
    long first = peers.get(0).latencyMicros[writeIndex];
    long second = peers.get(1).latencyMicros[writeIndex];
    long third = peers.get(2).latencyMicros[writeIndex];
    return Math.clamp(third, Math.min(first, second), Math.max(first, second));
  }

  private static Percentiles computePercentiles(
      IntToLongFunction latencyMicros, int startIndex, int endIndex) {
    var histogram = new Histogram(3);
    for (int index = startIndex; index < endIndex; index++) {
      histogram.recordValue(latencyMicros.applyAsLong(index));
    }
    return Percentiles.fromHistogram(histogram);
  }

  private final class Peer {
    final int peerIndex;
    final InetSocketAddress address;
    final EchoConnection connection;
    final long[] latencyMicros = new long[totalWriteCount];
    volatile @Nullable IOException failure;

    Peer(int peerIndex, InetSocketAddress address) throws IOException {
      this.peerIndex = peerIndex;
      this.address = address;
      Arrays.fill(latencyMicros, Measurements.INFINITE_MICROS);
      int maxRequestBytes = 0;
      int maxResponseBytes = 0;
      for (int index = 0; index < totalWriteCount; index++) {
        maxRequestBytes = Math.max(maxRequestBytes, sizes.getRequestBytes(peerIndex, index));
        maxResponseBytes = Math.max(maxResponseBytes, sizes.getResponseBytes(peerIndex, index));
      }
      connection = new EchoConnection(address, maxRequestBytes, maxResponseBytes);
    }

    void sendRequests() {
      try {
        for (int index = 0; index < totalWriteCount; index++) {
          while (getScheduledNanoTime(index) - System.nanoTime() > 0) {
            LockSupport.parkNanos(getScheduledNanoTime(index) - System.nanoTime());
          }
          int requestBytes = sizes.getRequestBytes(peerIndex, index);
          if (requestBytes > 0) {
            connection.sendRequest(requestBytes, sizes.getResponseBytes(peerIndex, index));
          }
        }
      } catch (IOException exception) {
        failure = exception;
      }
    }

    void receiveResponses() {
      try {
        for (int index = 0; index < totalWriteCount; index++) {
          if (sizes.getRequestBytes(peerIndex, index) == 0) {
            continue;
          }
          connection.receiveResponse(sizes.getResponseBytes(peerIndex, index));
          latencyMicros[index] =
              Math.ceilDiv(System.nanoTime() - getScheduledNanoTime(index), 1000);
        }
      } catch (IOException exception) {
        failure = exception;
      }
    }
  }
}
