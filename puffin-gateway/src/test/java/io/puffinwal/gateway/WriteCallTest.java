package io.puffinwal.gateway;

import static io.puffinwal.gateway.TestWriteStream.createOpen;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.puffinwal.client.AppendOutcome;
import io.puffinwal.client.LogRecord;
import io.puffinwal.gateway.v1.CloseWriter;
import io.puffinwal.gateway.v1.Failure.Code;
import io.puffinwal.gateway.v1.RaiseTimestamp;
import io.puffinwal.gateway.v1.ResolveAppendRequest;
import io.puffinwal.gateway.v1.TruncateLog;
import io.puffinwal.gateway.v1.VerifyOwnership;
import io.puffinwal.gateway.v1.WriteCommand;
import io.puffinwal.gateway.v1.WriteReply;
import io.puffinwal.gateway.v1.WriteRequest;
import io.puffinwal.gateway.v1.WriterProgress;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("slow")
class WriteCallTest extends GatewayFixture {
  private TestWriteStream stream;

  @BeforeEach
  void startStream() {
    stream = new TestWriteStream(channel);
  }

  @Test
  void oneStreamCarriesRecordsAndBatchesOfManyWriters() throws Exception {
    for (int index = 1; index <= 20; index++) {
      long writerId = stream.openWriter("log-" + index);
      stream.sendAppend(writerId, 0, index);
      stream.sendAppend(writerId, 1, 0, 7);
    }
    for (int index = 1; index <= 20; index++) {
      stream.waitForCommit(index, 3);
      List<LogRecord> records = client.openReader("log-" + index).readRecords(0, 3, 1000).join();
      assertThat(records).map(record -> record.payload().length).containsExactly(index, 0, 7);
      assertThat(records).map(LogRecord::batchSize).containsExactly(1, 2, 2);
    }
  }

  @Test
  void fencedWriterRejectsAndNeverReopens() throws Exception {
    long writerId = stream.openWriter("log");
    stream.sendAppend(writerId, 0, 1);
    stream.waitForCommit(writerId, 1);
    assertThat(verifyOwnership(writerId).hasFailure()).isFalse();
    long fencingEpoch = cluster.fenceLog("log");

    stream.sendAppend(writerId, 1, 1);

    assertThat(waitForStop(writerId, 1, 1, Code.FENCED).getStop().getCause().getFencingEpoch())
        .isEqualTo(fencingEpoch);
    stream.sendAppend(writerId, 2, 1);
    assertThat(verifyOwnership(writerId).getFailure().getCode()).isEqualTo(Code.CLOSED);
    assertThat(client.openReader("log").getRange().join())
        .isEqualTo(new io.puffinwal.client.LogRange(fencingEpoch, 0, 1));
  }

  @ParameterizedTest
  @EnumSource
  void unknownOutcomeIsReportedAndResolved(AppendOutcome outcome) throws Exception {
    WriteReply reply = stream.runCommand(createOpen("log"));
    cluster.forceUnknownOutcome("log", outcome);

    stream.sendAppend(reply.getOpened().getWriterId(), 0, 1, 1);

    waitForStop(reply.getOpened().getWriterId(), 0, 2, Code.REQUEST_REFUSED);
    stream.openWriter("log");
    var request =
        ResolveAppendRequest.newBuilder().setLogName("log").setEpoch(reply.getOpened().getEpoch());
    assertThat(stub.resolveAppend(request.build()).getOutcome().name()).isEqualTo(outcome.name());
  }

  @Test
  void queuedAppendsBlockNoOtherCommandAndCommitInOrder() throws Exception {
    long writerId = stream.openWriter("log");
    cluster.loseMajority();
    for (int sequence = 0; sequence < 500; sequence++) {
      stream.sendAppend(writerId, sequence, sequence);
    }

    WriterProgress progress = stream.waitForProgress(writerId, WriterProgress::hasBackpressure);
    assertThat(progress.getCommittedEndSequence()).isZero();
    assertThat(raiseTimestamp(writerId, 1).hasFailure()).isFalse();

    cluster.restoreMajority();
    stream.waitForCommit(writerId, 500);
    try (var records = client.openReader("log").iterateRecords(0, 500)) {
      assertThat(records)
          .toIterable()
          .hasSize(500)
          .allMatch(record -> record.payload().length == record.sequence());
    }
  }

  @Test
  void closeMakesAcceptedAppendsUnknownAndQueuedOnesRejected() throws Exception {
    long writerId = stream.openWriter("log");
    cluster.loseMajority();
    for (int sequence = 0; sequence < 500; sequence++) {
      stream.sendAppend(writerId, sequence, 1);
    }

    stream.sendCommand(
        WriteCommand.newBuilder().setWriterId(writerId).setClose(CloseWriter.getDefaultInstance()));

    WriterProgress progress = stream.waitForProgress(writerId, WriterProgress::hasStop);
    assertThat(progress.getCommittedEndSequence()).isZero();
    long rejectedStart = progress.getStop().getRejectedStartSequence();
    assertThat(rejectedStart).isBetween(1L, (long) MAX_PENDING_APPEND_COUNT);
    cluster.restoreMajority();
    assertThat(client.openWriter("log").join().getSettledEndSequence())
        .isLessThanOrEqualTo(rejectedStart);
  }

  @Test
  void queueIsBoundedPerWriter() throws Exception {
    long overflowingId = stream.openWriter("overflowing");
    long firstId = stream.openWriter("first");
    cluster.loseMajority();

    stream.fillQueue(overflowingId, 5);
    stream.fillQueue(firstId, 3);
    raiseTimestamp(firstId, 1);
    cluster.restoreMajority();

    int acceptedCount = MAX_PENDING_APPEND_COUNT;
    assertThat(waitForStop(overflowingId, acceptedCount, acceptedCount, Code.QUEUE_FULL).toString())
        .contains("windowBytes");
    stream.waitForCommit(firstId, acceptedCount + 3);
  }

  @Test
  void oversizedAppendStopsOnlyItsWriterAfterTheEarlierAppends() throws Exception {
    long writerId = stream.openWriter("log");
    long otherId = stream.openWriter("other");

    stream.sendAppend(writerId, 0, 2 << 20);
    stream.sendAppend(writerId, 1, (2 << 20) + 1);
    stream.sendAppend(writerId, 2, 1);
    stream.sendAppend(otherId, 0, 1);

    waitForStop(writerId, 1, 1, Code.INVALID_ARGUMENT);
    stream.waitForCommit(otherId, 1);
    assertThat(client.openWriter("log").join().getSettledEndSequence()).isEqualTo(1);
  }

  @Test
  void invalidValuesFailOnlyTheirCommand() throws Exception {
    long writerId = stream.openWriter("log");
    stream.sendAppend(writerId, 0, 1, 1);
    stream.waitForCommit(writerId, 2);

    assertThat(
            List.of(
                stream.runCommand(createOpen("")),
                stream.runCommand(createOpen("x".repeat(100_000))),
                truncateLog(writerId, 1),
                truncateLog(writerId, 3),
                raiseTimestamp(writerId, Long.MAX_VALUE)))
        .allMatch(reply -> reply.getFailure().getCode() == Code.INVALID_ARGUMENT);
    assertThat(truncateLog(writerId, 2).hasFailure()).isFalse();
    assertThat(client.openReader("log").getRange().join().startSequenceInclusive()).isEqualTo(2);
  }

  @Test
  void protocolViolationEndsTheCall() throws Exception {
    var commands = Collections.nCopies(WriteCall.MAX_COMMAND_COUNT + 1, createOpen("").build());
    Map<String, Consumer<TestWriteStream>> violations =
        Map.of(
            "expectedSequence=0", caller -> caller.sendAppend(1, 1, 1),
            "requestBytes=", caller -> caller.sendAppend(1, 0, CallTracker.MAX_REQUEST_BYTES),
            "payloadCount=0", caller -> caller.sendAppend(1, 0),
            "writerId=2", caller -> caller.sendAppend(2, 0, 1),
            "no known operation", caller -> caller.sendCommand(WriteCommand.newBuilder()),
            "commandCount=4097",
                caller ->
                    caller.call.sendMessage(
                        WriteRequest.newBuilder().addAllCommands(commands).build()));
    for (var violation : violations.entrySet()) {
      var caller = new TestWriteStream(channel);
      caller.openWriter("log");
      violation.getValue().accept(caller);
      Status status = caller.waitForStatus();
      assertThat(status.getCode()).isEqualTo(Status.Code.INVALID_ARGUMENT);
      assertThat(status.getDescription()).contains(violation.getKey());
    }
    assertThat(client.openWriter("log").join().getSettledEndSequence()).isZero();
  }

  @Test
  void endOfCallClosesItsWritersAndReleasesTheirLimit() throws Exception {
    for (int index = 0; index < LIMITS.maxWriterCount(); index++) {
      stream.openWriter("log-" + index);
    }
    var other = new TestWriteStream(channel);
    assertThat(other.runCommand(createOpen("other")).getFailure().getCode())
        .isEqualTo(Code.QUEUE_FULL);

    stream.call.cancel("The caller has vanished", null);

    while (!other.runCommand(createOpen("other")).hasOpened()) {
      Thread.onSpinWait();
    }
    while (client.getMetrics().activeWriterCount() != 1) {
      Thread.sleep(10);
    }
    other.call.halfClose();
    waitForStopOf(other, 1, 0, 0, Code.CLOSED);
    assertThat(other.waitForStatus().isOk()).isTrue();
  }

  @Test
  void responseLimitMergesProgressButDelaysNoReply() throws Exception {
    long writerId = stream.openWriter("log");
    stream.call.sendMessage(WriteRequest.newBuilder().setResponseLimit(1).build());
    for (int sequence = 0; sequence < 3; sequence++) {
      stream.sendAppend(writerId, sequence, 1);
      long committedCount = sequence + 1L;
      waitUntil(() -> client.getMetrics().committedAppendCount() == committedCount);
    }

    stream.call.sendMessage(WriteRequest.newBuilder().setResponseLimit(2).build());

    assertThat(stream.takeResponse().getProgress(0).getCommittedEndSequence()).isGreaterThan(1);
    assertThat(verifyOwnership(writerId).hasFailure()).isFalse();
    stream.call.halfClose();
    waitForStop(writerId, 3, 3, Code.CLOSED);
  }

  @Test
  void closeAtTheWriterLimitAdmitsTheNextOpen() throws Exception {
    for (int index = 0; index < LIMITS.maxWriterCount(); index++) {
      stream.openWriter("log-" + index);
    }
    var close = WriteCommand.newBuilder().setWriterId(1).setClose(CloseWriter.getDefaultInstance());

    stream.call.sendMessage(
        WriteRequest.newBuilder()
            .addCommands(close)
            .addCommands(close)
            .addCommands(createOpen("next"))
            .build());

    waitForStop(1, 0, 0, Code.CLOSED);
    assertThat(stream.runCommand(createOpen("excess")).getFailure().getCode())
        .isEqualTo(Code.QUEUE_FULL);
    waitUntil(() -> client.listLogs("next").join().size() == 1);
  }

  @Test
  void callerThatReceivesNothingIsNotReadAndDelaysNobody() throws Exception {
    var commands = Collections.nCopies(WriteCall.MAX_COMMAND_COUNT, createOpen("").build());
    WriteRequest request = WriteRequest.newBuilder().addAllCommands(commands).build();
    Collections.nCopies(10, request).forEach(stream.call::sendMessage);
    stream.sendCommand(createOpen("stalled"));
    stream.sendCommand(createOpen("x".repeat(2 * CallTracker.RECEIVE_WINDOW_BYTES)));

    // The other caller needs four times as much work of the gateway.
    var other = new TestWriteStream(channel);
    Collections.nCopies(40, request).forEach(other.call::sendMessage);
    long writerId = other.openWriter("other");
    other.sendAppend(writerId, 0, 1);
    other.waitForCommit(writerId, 1);

    assertThat(stream.call.isReady()).as("the last request has left the caller").isFalse();
    assertThat(client.listLogs("").join()).containsExactly("other");
    stream.call.halfClose();
    assertThat(stream.waitForStatus().isOk()).isTrue();
    assertThat(client.listLogs("").join()).containsExactly("other", "stalled");
  }

  private WriterProgress waitForStop(
      long writerId, long committedEnd, long rejectedStart, Code code) throws InterruptedException {
    return waitForStopOf(stream, writerId, committedEnd, rejectedStart, code);
  }

  private static WriterProgress waitForStopOf(
      TestWriteStream caller, long writerId, long committedEnd, long rejectedStart, Code code)
      throws InterruptedException {
    WriterProgress progress = caller.waitForProgress(writerId, WriterProgress::hasStop);
    assertThat(progress.getStop().getCause().getCode()).as("%s", progress).isEqualTo(code);
    assertThat(progress.getCommittedEndSequence()).isEqualTo(committedEnd);
    assertThat(progress.getStop().getRejectedStartSequence()).isEqualTo(rejectedStart);
    return progress;
  }

  private WriteReply verifyOwnership(long writerId) throws InterruptedException {
    return stream.runCommand(
        WriteCommand.newBuilder()
            .setWriterId(writerId)
            .setVerifyOwnership(VerifyOwnership.getDefaultInstance()));
  }

  private WriteReply truncateLog(long writerId, long startSequence) throws InterruptedException {
    return stream.runCommand(
        WriteCommand.newBuilder()
            .setWriterId(writerId)
            .setTruncate(TruncateLog.newBuilder().setStartSequence(startSequence)));
  }

  private WriteReply raiseTimestamp(long writerId, long millis) throws InterruptedException {
    return stream.runCommand(
        WriteCommand.newBuilder()
            .setWriterId(writerId)
            .setRaiseTimestamp(RaiseTimestamp.newBuilder().setMinTimestampMillis(millis)));
  }
}
