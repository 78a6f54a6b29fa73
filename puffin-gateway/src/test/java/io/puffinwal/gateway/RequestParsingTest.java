package io.puffinwal.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.grpc.Status;
import io.grpc.netty.shaded.io.netty.util.concurrent.FastThreadLocalThread;
import io.puffinwal.gateway.v1.GatewayGrpc;
import io.puffinwal.gateway.v1.WriteCommand;
import io.puffinwal.gateway.v1.WriteRequest;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RequestParsingTest extends GatewayFixture {
  @Test
  @ExpectedToFail(
      value = "KI-466: the gateway parses a whole request before it checks or charges it",
      withExceptions = AssertionError.class)
  void refusesTooManyCommandsBeforeItAllocatesThem() throws Exception {
    // An empty command has two bytes.
    var commands =
        Collections.nCopies(CallTracker.MAX_REQUEST_BYTES / 2, WriteCommand.getDefaultInstance());
    var stream = new TestStream<>(channel, GatewayGrpc.getWriteMethod());
    long startBytes = measureEventLoopAllocatedBytes();

    stream.call.sendMessage(WriteRequest.newBuilder().addAllCommands(commands).build());
    Status status = stream.waitForStatus();

    if (status.getCode() != Status.Code.INVALID_ARGUMENT) {
      throw status.asException();
    }
    assertThat(measureEventLoopAllocatedBytes() - startBytes)
        .isLessThan(8L * CallTracker.MAX_REQUEST_BYTES);
  }

  private static long measureEventLoopAllocatedBytes() {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    return Thread.getAllStackTraces().keySet().stream()
        .filter(FastThreadLocalThread.class::isInstance)
        .mapToLong(thread -> threads.getThreadAllocatedBytes(thread.threadId()))
        .sum();
  }
}
