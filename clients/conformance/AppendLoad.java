import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.StreamObserver;
import io.puffinwal.gateway.v1.Append;
import io.puffinwal.gateway.v1.GatewayGrpc;
import io.puffinwal.gateway.v1.OpenWriter;
import io.puffinwal.gateway.v1.WriteCommand;
import io.puffinwal.gateway.v1.WriteReply;
import io.puffinwal.gateway.v1.WriteRequest;
import io.puffinwal.gateway.v1.WriteResponse;
import io.puffinwal.gateway.v1.WriterProgress;
import com.google.protobuf.ByteString;
import io.puffinwal.client.AppendCallback;
import io.puffinwal.client.BackpressureException;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.locks.LockSupport;

/**
 * One open-loop workload, which benchmark.py sends either through the Java client or through a
 * gateway. Latency counts from an append's scheduled time. Each payload starts with its sequence.
 *
 * <p>Arguments: "client" or "gateway", the address, the log prefix, the log count, the rate, the
 * payload size, and the seconds of the warm-up and of the measurement. It prints one JSON object.
 */
public final class AppendLoad {
  private static final int WINDOW_BYTES = 4 << 20;
  private static final int RECORD_OVERHEAD_BYTES = 128;

  private final String logPrefix;
  private final int logCount;
  private final int rate;
  private final byte[] payload;
  private final int warmUpCount;
  private final int[] logByRecord;
  private final int[][] recordsByLog;
  private final long[] latencyNanos;
  private final AtomicIntegerArray committedEnds;
  private final CountDownLatch pendingRecords;
  private volatile long startNanos;

  private interface Sender {
    void addAppend(int log, int sequence);

    default void flushAppends() {}
  }

  private AppendLoad(String[] arguments) {
    logPrefix = arguments[2];
    logCount = Integer.parseInt(arguments[3]);
    rate = Integer.parseInt(arguments[4]);
    payload = new byte[Integer.parseInt(arguments[5])];
    warmUpCount = rate * Integer.parseInt(arguments[6]);
    logByRecord = new int[warmUpCount + rate * Integer.parseInt(arguments[7])];
    latencyNanos = new long[logByRecord.length];
    committedEnds = new AtomicIntegerArray(logCount);
    pendingRecords = new CountDownLatch(logByRecord.length);
    var random = new Random();
    random.nextBytes(payload);
    // Log n gets a share of about 1/n.
    Arrays.setAll(logByRecord, _ -> (int) Math.pow(logCount + 1, random.nextDouble()) - 1);
    int[] recordCounts = new int[logCount];
    Arrays.stream(logByRecord).forEach(log -> recordCounts[log]++);
    recordsByLog = Arrays.stream(recordCounts).mapToObj(int[]::new).toArray(int[][]::new);
    for (int record = logByRecord.length - 1; record >= 0; record--) {
      recordsByLog[logByRecord[record]][--recordCounts[logByRecord[record]]] = record;
    }
  }

  static void main(String[] arguments) throws InterruptedException {
    var load = new AppendLoad(arguments);
    String address = arguments[1];
    load.runLoad(
        arguments[0].equals("client") ? load.connectClient(address) : load.connectGateway(address));
    System.exit(0);
  }

  private void runLoad(Sender sender) throws InterruptedException {
    int[] nextSequences = new int[logCount];
    int windowCount = WINDOW_BYTES / (payload.length + RECORD_OVERHEAD_BYTES);
    long startCpuNanos = 0;
    startNanos = System.nanoTime();
    for (int record = 0; record < logByRecord.length; record++) {
      int log = logByRecord[record];
      while (computeDelayNanos(record) < 0
          || nextSequences[log] - committedEnds.get(log) >= windowCount) {
        sender.flushAppends();
        LockSupport.parkNanos(Math.max(1, -computeDelayNanos(record)));
      }
      if (record == warmUpCount) {
        startCpuNanos = getCpuNanos();
        System.out.println("measuring");
      }
      ByteBuffer.wrap(payload).putLong(nextSequences[log]);
      sender.addAppend(log, nextSequences[log]++);
    }
    sender.flushAppends();
    pendingRecords.await();
    double seconds = computeDelayNanos(warmUpCount) / 1e9;
    long cpuNanos = getCpuNanos() - startCpuNanos;
    long[] sorted = Arrays.stream(latencyNanos).skip(warmUpCount).sorted().toArray();
    System.out.printf(
        "{\"rate\": %.0f, \"p50Ms\": %.2f, \"p99Ms\": %.2f, \"callerMicros\": %.1f}%n",
        sorted.length / seconds,
        sorted[sorted.length / 2] / 1e6,
        sorted[sorted.length / 100 * 99] / 1e6,
        cpuNanos / 1e3 / sorted.length);
  }

  private Sender connectClient(String endpoints) {
    PuffinClient client = PuffinClient.createBuilder(endpoints).setZone("a").build();
    List<LogWriter> writers = new ArrayList<>();
    List<AppendCallback> callbacks = new ArrayList<>();
    for (int index = 0; index < logCount; index++) {
      int log = index;
      writers.add(client.openWriter(logPrefix + log).join());
      callbacks.add(
          (sequence, failure) -> {
            exitOnFailure(failure != null, failure);
            recordCommit(log, sequence + 1);
          });
    }
    return (log, _) -> {
      while (true) {
        try {
          writers.get(log).appendRecord(payload, 0, payload.length, callbacks.get(log));
          return;
        } catch (BackpressureException _) {
          writers.get(log).waitForCapacity(payload.length).join();
        }
      }
    };
  }

  private Sender connectGateway(String address) throws InterruptedException {
    var channel = NettyChannelBuilder.forTarget(address).usePlaintext().directExecutor().build();
    long[] writerIds = new long[logCount];
    int[] logByWriterId = new int[logCount + 1];
    var pendingOpens = new CountDownLatch(logCount);
    StreamObserver<WriteRequest> requests =
        GatewayGrpc.newStub(channel)
            .write(
                new StreamObserver<>() {
                  @Override
                  public void onNext(WriteResponse response) {
                    for (WriteReply reply : response.getRepliesList()) {
                      exitOnFailure(reply.hasFailure(), reply);
                      int log = (int) reply.getRequestId();
                      writerIds[log] = reply.getOpened().getWriterId();
                      logByWriterId[(int) writerIds[log]] = log;
                      pendingOpens.countDown();
                    }
                    for (WriterProgress progress : response.getProgressList()) {
                      exitOnFailure(progress.hasStop(), progress);
                      int log = logByWriterId[(int) progress.getWriterId()];
                      recordCommit(log, progress.getCommittedEndSequence());
                    }
                  }

                  @Override
                  public void onError(Throwable cause) {
                    exitOnFailure(true, cause);
                  }

                  @Override
                  public void onCompleted() {}
                });
    for (int log = 0; log < logCount; log++) {
      var open = OpenWriter.newBuilder().setLogName(logPrefix + log);
      var command = WriteCommand.newBuilder().setRequestId(log).setOpen(open);
      requests.onNext(WriteRequest.newBuilder().addCommands(command).build());
    }
    pendingOpens.await();
    int maxCommandCount = Math.clamp((256 << 10) / payload.length, 1, 4096);
    WriteRequest.Builder request = WriteRequest.newBuilder();
    return new Sender() {
      @Override
      public void addAppend(int log, int sequence) {
        var append =
            Append.newBuilder().setSequence(sequence).addPayloads(ByteString.copyFrom(payload));
        request.addCommands(WriteCommand.newBuilder().setWriterId(writerIds[log]).setAppend(append));
        if (request.getCommandsCount() == maxCommandCount) {
          flushAppends();
        }
      }

      @Override
      public void flushAppends() {
        if (request.getCommandsCount() > 0) {
          requests.onNext(request.build());
          request.clear();
        }
      }
    };
  }

  private void recordCommit(int log, long endSequence) {
    for (int sequence = committedEnds.getAndSet(log, (int) endSequence);
        sequence < endSequence;
        sequence++) {
      int record = recordsByLog[log][sequence];
      latencyNanos[record] = computeDelayNanos(record);
      pendingRecords.countDown();
    }
  }

  /** Returns the time since the scheduled time of {@code record}. */
  private long computeDelayNanos(int record) {
    return System.nanoTime() - startNanos - record * 1_000_000_000L / rate;
  }

  private static long getCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private static void exitOnFailure(boolean hasFailed, Object cause) {
    if (hasFailed) {
      System.err.println("An operation failed: cause=" + cause);
      Runtime.getRuntime().halt(1);
    }
  }
}
