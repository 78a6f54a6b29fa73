package io.puffinwal.gateway;

import static io.puffinwal.gateway.TestWriteStream.createOpen;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Channel;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthGrpc;
import io.puffinwal.client.LogWriter;
import io.puffinwal.gateway.v1.ConsumeRequest;
import io.puffinwal.gateway.v1.ConsumeResponse;
import io.puffinwal.gateway.v1.Failure.Code;
import io.puffinwal.gateway.v1.GatewayGrpc;
import io.puffinwal.gateway.v1.LogPage;
import io.puffinwal.gateway.v1.OpenConsumer;
import io.puffinwal.gateway.v1.PollEvents;
import io.puffinwal.gateway.v1.RaiseTimestamp;
import io.puffinwal.gateway.v1.ReadRecordsRequest;
import io.puffinwal.gateway.v1.WriteCommand;
import io.puffinwal.gateway.v1.WriterProgress;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What all callers share. Each channel is one caller. */
@Tag("slow")
class SharedLimitsTest extends GatewayFixture {
  private static final int MIB = 1 << 20;

  @Override
  GatewayLimits getLimits() {
    return new GatewayLimits(4, 40, 40, 2, 100, 18 * MIB);
  }

  @Test
  void queuedAppendsOfOneCallerDoNotStopAnother() throws Exception {
    var large = new TestWriteStream(channel);
    var small = new TestWriteStream(createChannel());
    long idleId = large.openWriter("idle");
    List<Long> largeIds = openWriters(large, 5);
    long smallId = small.openWriter("small");
    cluster.loseMajority();

    for (long writerId : largeIds) {
      large.fillQueue(writerId, 3);
    }
    waitForCommands(large, idleId);
    assertThat(server.getMetrics().evictionCount()).isZero();
    small.fillQueue(smallId, 3);

    WriterProgress stopped = large.waitForProgress(largeIds.getFirst(), WriterProgress::hasStop);
    assertThat(stopped.getStop().getCause().getCode()).isEqualTo(Code.QUEUE_FULL);
    assertThat(stopped.getStop().getCause().getMessage()).contains("maxMemoryBytes");
    assertThat(stopped.getStop().getRejectedStartSequence())
        .isLessThanOrEqualTo(MAX_PENDING_APPEND_COUNT);
    cluster.restoreMajority();
    small.waitForCommit(smallId, MAX_PENDING_APPEND_COUNT + 3);
    large.waitForCommit(largeIds.getLast(), MAX_PENDING_APPEND_COUNT + 3);
    large.sendAppend(idleId, 0, 1);
    large.waitForCommit(idleId, 1);
    assertThat(client.openWriter("large-0").join().getSettledEndSequence())
        .isLessThanOrEqualTo(stopped.getStop().getRejectedStartSequence());
  }

  @Test
  void acceptedAppendsOfOneCallerDoNotFillTheClient() throws Exception {
    var large = new TestWriteStream(channel);
    var small = new TestWriteStream(createChannel());
    long idleId = large.openWriter("idle");
    List<Long> largeIds = openWriters(large, 70);
    long smallId = small.openWriter("small");
    cluster.loseMajority();

    largeIds.forEach(writerId -> large.sendAppend(writerId, 0, 2 * MIB));
    waitForCommands(large, idleId);
    small.sendAppend(smallId, 0, 2 * MIB);
    waitForCommands(small, smallId);

    waitUntil(() -> client.getMetrics().pendingBytes() <= getLimits().maxMemoryBytes());
    assertThat(client.getMetrics().backpressureCount()).isZero();
    cluster.restoreMajority();
    small.waitForCommit(smallId, 1);
  }

  @Test
  void stalledReadsShareOneLimitAndDoNotStopAnotherCaller() throws Exception {
    appendLargeRecords(4);
    var earlierTail = startTail(createChannel());
    waitUntil(() -> server.getMetrics().memoryBytes() >= 2 * MIB);

    List<TestStream<ReadRecordsRequest, LogPage>> tails = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      tails.add(startTail(channel));
    }

    // Eight pages fit. The streams close only because the gateway discards their unsent pages.
    waitUntil(() -> server.getMetrics().evictionCount() == 23);
    waitUntil(() -> server.getMetrics().readCount() == 8);
    assertThat(server.getMetrics().memoryBytes()).isLessThanOrEqualTo(getLimits().maxMemoryBytes());
    long evictionCount = server.getMetrics().evictionCount();
    var laterTail = startTail(createChannel());
    waitUntil(() -> server.getMetrics().evictionCount() > evictionCount);
    for (var tail : List.of(earlierTail, laterTail)) {
      for (int sequence = 0; sequence < 4; sequence++) {
        assertThat(tail.takeResponse().getRecords(0).getSequence()).isEqualTo(sequence);
      }
    }
    tails.forEach(tail -> tail.call.cancel("The test has ended", null));
    waitUntil(() -> server.getMetrics().memoryBytes() == 0);
  }

  @Test
  void consumersHaveACountAndTheirUnsentResponsesAreCharged() throws Exception {
    appendLargeRecords(4);
    var consumer = openConsumer();
    consumer.takeResponse();
    openConsumer().takeResponse();
    assertThat(openConsumer().waitForStatus().getDescription()).contains("maxConsumerCount=2");

    consumer.call.sendMessage(
        ConsumeRequest.newBuilder()
            .setPoll(PollEvents.newBuilder().setMaxWaitMillis(60_000))
            .build());

    waitUntil(() -> server.getMetrics().memoryBytes() >= 2 * MIB);
    consumer.call.cancel("The caller has vanished", null);
    waitUntil(() -> server.getMetrics().consumerCount() == 1);
    assertThat(server.getMetrics().memoryBytes()).isZero();
  }

  @Test
  void cancelledCallCountsUntilItsOperationsHaveEnded() throws Exception {
    var stream = new TestWriteStream(channel);
    long writerId = stream.openWriter("log");
    cluster.loseMajority();
    stream.sendCommand(createOpen("pending"));
    waitForCommands(stream, writerId);

    stream.call.cancel("The caller has vanished", null);

    waitUntil(() -> client.getMetrics().activeWriterCount() == 0);
    assertThat(server.getMetrics().streamCount()).isEqualTo(1);
    cluster.restoreMajority();
    waitUntil(() -> server.getMetrics().streamCount() == 0);
    assertThat(server.getMetrics().writerCount()).isZero();
  }

  @Test
  void healthWatchesCountAsStreams() throws Exception {
    for (int index = 0; index < getLimits().maxStreamCount(); index++) {
      startHealthWatch().takeResponse();
    }
    assertThat(startHealthWatch().waitForStatus().getCode())
        .isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
  }

  @Test
  void connectionBeyondTheLimitIsClosed() throws Exception {
    List<Socket> sockets = new ArrayList<>();
    try {
      for (int index = 0; index <= getLimits().maxConnectionCount(); index++) {
        sockets.add(new Socket());
        sockets.getLast().connect(server.getAddress());
        // An accepted connection starts with the server's HTTP/2 settings.
        assertThat(sockets.getLast().getInputStream().read() < 0)
            .isEqualTo(index == getLimits().maxConnectionCount());
      }
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
    waitUntil(() -> server.getMetrics().connectionCount() == 0);
    new TestWriteStream(channel).openWriter("log");
  }

  @Test
  void malformedAndOversizedRequestsGetAStatusInEveryMethod() throws Exception {
    for (MethodDescriptor<?, ?> method : GatewayGrpc.getServiceDescriptor().getMethods()) {
      assertThat(sendBytes(method, new byte[] {10, 100, 1}))
          .startsWith("INVALID_ARGUMENT The request is malformed");
      for (int size : new int[] {CallTracker.MAX_REQUEST_BYTES + 1, 40 * MIB}) {
        assertThat(sendBytes(method, new byte[size]))
            .startsWith("INVALID_ARGUMENT The request is too large");
      }
    }
    waitUntil(() -> server.getMetrics().equals(new GatewayMetrics(1, 0, 0, 0, 0, 0, 0)));
  }

  /** Returns the code and the description of the call's status. */
  private String sendBytes(MethodDescriptor<?, ?> method, byte[] request) throws Exception {
    var stream =
        new TestStream<InputStream, InputStream>(
            channel, method.toBuilder(CallLimiter.UNPARSED, CallLimiter.UNPARSED).build());
    stream.call.sendMessage(new ByteArrayInputStream(request));
    stream.call.halfClose();
    Status status = stream.waitForStatus();
    return status.getCode() + " " + status.getDescription();
  }

  private static List<Long> openWriters(TestWriteStream stream, int count) throws Exception {
    List<Long> writerIds = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      writerIds.add(stream.openWriter("large-" + index));
    }
    return writerIds;
  }

  /** Returns when the gateway has started the earlier commands. It needs no majority. */
  private static void waitForCommands(TestWriteStream stream, long writerId) throws Exception {
    var command =
        WriteCommand.newBuilder()
            .setWriterId(writerId)
            .setRaiseTimestamp(RaiseTimestamp.getDefaultInstance());
    assertThat(stream.runCommand(command).hasFailure()).isFalse();
  }

  private void appendLargeRecords(int count) {
    LogWriter writer = client.openWriter("log").join();
    for (int index = 0; index < count; index++) {
      writer.appendRecord(new byte[2 * MIB]).join();
    }
  }

  private static TestStream<ReadRecordsRequest, LogPage> startTail(Channel caller) {
    var tail = new TestStream<>(caller, GatewayGrpc.getReadRecordsMethod());
    tail.call.sendMessage(
        ReadRecordsRequest.newBuilder().setLogName("log").setFollow(true).build());
    tail.call.halfClose();
    return tail;
  }

  private TestStream<ConsumeRequest, ConsumeResponse> openConsumer() {
    var consumer = new TestStream<>(channel, GatewayGrpc.getConsumeMethod());
    var open = OpenConsumer.newBuilder().setConsumerName("warehouse").setLogPrefix("log");
    consumer.call.sendMessage(ConsumeRequest.newBuilder().setOpen(open).build());
    return consumer;
  }

  private TestStream<?, ?> startHealthWatch() {
    var watch = new TestStream<>(channel, HealthGrpc.getWatchMethod());
    watch.call.sendMessage(HealthCheckRequest.getDefaultInstance());
    watch.call.halfClose();
    return watch;
  }
}
