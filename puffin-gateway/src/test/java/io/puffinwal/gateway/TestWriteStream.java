package io.puffinwal.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.Channel;
import io.puffinwal.gateway.v1.Append;
import io.puffinwal.gateway.v1.GatewayGrpc;
import io.puffinwal.gateway.v1.OpenWriter;
import io.puffinwal.gateway.v1.WriteCommand;
import io.puffinwal.gateway.v1.WriteReply;
import io.puffinwal.gateway.v1.WriteRequest;
import io.puffinwal.gateway.v1.WriteResponse;
import io.puffinwal.gateway.v1.WriterProgress;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/** A {@code Write} call that remembers the replies and each writer's latest progress. */
final class TestWriteStream extends TestStream<WriteRequest, WriteResponse> {
  private final Map<Long, WriteReply> replies = new HashMap<>();
  private final Map<Long, WriterProgress> progressByWriter = new HashMap<>();
  private long lastRequestId;

  TestWriteStream(Channel channel) {
    super(channel, GatewayGrpc.getWriteMethod());
  }

  static WriteCommand.Builder createOpen(String logName) {
    return WriteCommand.newBuilder().setOpen(OpenWriter.newBuilder().setLogName(logName));
  }

  /** Returns the writer's id. */
  long openWriter(String logName) throws InterruptedException {
    WriteReply reply = runCommand(createOpen(logName));
    assertThat(reply.hasOpened()).as("%s", reply).isTrue();
    return reply.getOpened().getWriterId();
  }

  /** Sends one append, whose payloads have {@code payloadSizes}. */
  void sendAppend(long writerId, long sequence, int... payloadSizes) {
    Append.Builder append = Append.newBuilder().setSequence(sequence);
    for (int size : payloadSizes) {
      append.addPayloads(ByteString.copyFrom(new byte[size]));
    }
    sendCommand(WriteCommand.newBuilder().setWriterId(writerId).setAppend(append));
  }

  /** Sends as many small appends as the client accepts, and then some of 1 MiB. */
  void fillQueue(long writerId, int largeAppendCount) {
    int smallAppendCount = GatewayFixture.MAX_PENDING_APPEND_COUNT;
    for (int sequence = 0; sequence < smallAppendCount + largeAppendCount; sequence++) {
      sendAppend(writerId, sequence, sequence < smallAppendCount ? 1 : 1 << 20);
    }
  }

  void sendCommand(WriteCommand.Builder command) {
    call.sendMessage(WriteRequest.newBuilder().addCommands(command).build());
  }

  WriteReply runCommand(WriteCommand.Builder command) throws InterruptedException {
    sendCommand(command.setRequestId(++lastRequestId));
    while (!replies.containsKey(lastRequestId)) {
      receiveResponse();
    }
    return replies.get(lastRequestId);
  }

  WriterProgress waitForProgress(long writerId, Predicate<WriterProgress> condition)
      throws InterruptedException {
    while (!progressByWriter.containsKey(writerId)
        || !condition.test(progressByWriter.get(writerId))) {
      receiveResponse();
    }
    return progressByWriter.get(writerId);
  }

  void waitForCommit(long writerId, long endSequence) throws InterruptedException {
    WriterProgress progress =
        waitForProgress(
            writerId, state -> state.hasStop() || state.getCommittedEndSequence() >= endSequence);
    assertThat(progress.getCommittedEndSequence()).as("%s", progress).isEqualTo(endSequence);
  }

  private void receiveResponse() throws InterruptedException {
    WriteResponse response = takeResponse();
    response.getRepliesList().forEach(reply -> replies.put(reply.getRequestId(), reply));
    response.getProgressList().forEach(state -> progressByWriter.put(state.getWriterId(), state));
  }
}
