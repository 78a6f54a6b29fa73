package io.puffinwal.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.puffinwal.cli.local.JavaCommand;
import io.puffinwal.cli.local.LocalCluster;
import io.puffinwal.cli.local.LocalClusterSpec;
import io.puffinwal.cli.local.LocalNode;
import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.AppendResponse;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Frames;
import io.puffinwal.protocol.message.Hello;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Read;
import io.puffinwal.protocol.message.Records;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.Seal;
import io.puffinwal.protocol.message.StatusResponse;
import io.puffinwal.protocol.message.TrafficClass;
import java.io.DataInputStream;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** One node of a local cluster runs with 512 MiB of memory and 1,024 file descriptors. */
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ResourceLimitsIT {
  private static final int PARTITION_COUNT = 4;
  private static final int MEMORY_KIB = 512 << 10;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static LocalCluster cluster;
  private static LocalNode node;

  private final List<Socket> sockets = new ArrayList<>();
  private Process process;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        LocalCluster.create(
            directory,
            LocalClusterSpec.createDefault()
                .withNodeCapacityBytes(256L << 20)
                .withPartitionCount(PARTITION_COUNT));
    cluster.start();
    node = cluster.getNodes().getFirst();
    node.process().kill();
  }

  @AfterEach
  void stopNode() throws Exception {
    for (Socket socket : sockets) {
      socket.close();
    }
    process.destroyForcibly().waitFor();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void servesWithinMemoryAndDescriptorLimits() throws Exception {
    Path logFile = directory.resolve("limited.log");
    process = createNodeProcess("true").redirectError(logFile.toFile()).start();
    waitUntilReady();
    QuorumLogId id = appendAndRead("first", 1);
    createLogsUntilRefused();

    for (int count = 0; count < 1500; count++) {
      openSocket(node.port() + 1);
      connectClient(TrafficClass.CONTROL);
    }
    for (int count = 0; count < 100; count++) {
      writeBytes(
          connectClient(TrafficClass.APPEND),
          Unpooled.buffer().writeInt(Limits.MAX_FRAME_BYTES - Frames.HEADER_BYTES).writeInt(0));
    }
    for (int count = 0; count < 250; count++) {
      // One write, because the node may evict the stalled reader after its first request.
      ByteBuf frames = Unpooled.buffer();
      for (int requestId = 2; requestId <= 16; requestId += 2) {
        Frames.writeFrame(frames, requestId, new Read(id, 0, 1, 1));
      }
      writeBytes(connectClient(TrafficClass.BULK), frames);
    }
    // These records span several journal files, each of which needs a descriptor.
    appendAndRead("second", 10);

    waitUntilLogged(logFile, "Too many connections");
    waitUntilLogged(logFile, "connection buffers are full");
    assertThat(Files.readAllLines(logFile)).hasSizeLessThan(1000);
    // One per tombstone generation of 30 s, within the test's timeout.
    assertThat(Files.readAllLines(logFile))
        .filteredOn(line -> line.contains("Too many logs"))
        .hasSizeBetween(1, 11);
    String status = Files.readString(Path.of("/proc/" + process.pid() + "/status"));
    assertThat(Long.parseLong(status.replaceAll("(?s).*VmHWM:\\s+(\\d+).*", "$1")))
        .isLessThan(MEMORY_KIB);
  }

  @Test
  void servesAndStopsWithFullStderrPipe() throws Exception {
    // A non-blocking write of a second open file description fills the pipe, whatever its size.
    process =
        createNodeProcess("dd if=/dev/zero of=/dev/fd/3 oflag=nonblock bs=4096 3>&2 2>/dev/null")
            .start();
    waitUntilReady();
    assertThat(process.getErrorStream().available()).isGreaterThanOrEqualTo(4096);

    appendAndRead("blocked", 1);

    // Unlike Process.destroy, this leaves the pipe open.
    process.toHandle().destroy();
    assertThat(process.waitFor()).isEqualTo(128 + 15);
  }

  @Test
  void refusesCacheAboveMemoryLimit() throws Exception {
    Path logFile = directory.resolve("refused.log");
    ProcessBuilder builder = createNodeProcess("true").redirectError(logFile.toFile());
    builder.environment().put("PUFFIN_CONFIG_STORAGE_CACHE_SIZE", "1GiB");
    process = builder.start();

    assertThat(process.waitFor()).isNotZero();
    assertThat(Files.readString(logFile)).contains("Not enough memory", "storage.cacheSize");
  }

  private static ProcessBuilder createNodeProcess(String setupCommand) {
    var command =
        new ArrayList<>(
            List.of("bash", "-c", setupCommand + "; ulimit -n 1024; exec \"$@\"", "bash"));
    command.addAll(
        JavaCommand.buildCommand(
            JavaCommand.Profile.SERVER,
            List.of("-XX:MaxRAM=" + MEMORY_KIB + "k", "-XX:ActiveProcessorCount=2"),
            List.of("node", "start", "--config", node.configFile().toString())));
    return new ProcessBuilder(command).redirectOutput(Redirect.DISCARD);
  }

  private void waitUntilReady() throws InterruptedException {
    while (true) {
      try {
        URI.create(node.getAdminUrl() + "/health/ready").toURL().openStream().close();
        return;
      } catch (IOException e) {
        waitForNextPoll();
      }
    }
  }

  /** A node writes its log asynchronously. */
  private void waitUntilLogged(Path logFile, String expectedText)
      throws IOException, InterruptedException {
    while (!Files.readString(logFile).contains(expectedText)) {
      waitForNextPoll();
    }
  }

  private void waitForNextPoll() throws InterruptedException {
    assertThat(process.waitFor(100, TimeUnit.MILLISECONDS)).as("the node has exited").isFalse();
  }

  /** Writes records of the maximum size to the limited node alone, and reads each one. */
  private QuorumLogId appendAndRead(String logName, int recordCount) throws IOException {
    QuorumLogId id = new QuorumLogId(LogName.of(logName), 0, 1, 0);
    Socket socket = connectClient(TrafficClass.CONTROL);
    for (int index = 0; index < recordCount; index++) {
      RecordBatch record =
          RecordBatch.create(id, index, List.of(new byte[Limits.MAX_RECORD_BYTES]));
      Append append = new Append(id, 1, new Position(1, index + 1), Long.MAX_VALUE, record);
      assertThat(((AppendResponse) executeRequest(socket, append)).result()).isEqualTo(Result.OK);
      Records response = (Records) executeRequest(socket, new Read(id, index, index + 1, 1));
      assertThat(response.records().count()).isEqualTo(1);
    }
    return id;
  }

  private void createLogsUntilRefused() throws IOException {
    Socket socket = connectClient(TrafficClass.CONTROL);
    int logCount = 0;
    List<Message> responses = new ArrayList<>();
    while (responses.stream().noneMatch(Failure.class::isInstance)) {
      for (int count = 1; count <= 1000; count++) {
        sendMessage(socket, 2L * count, createSeal(logCount++, 1));
      }
      responses.addAll(readResponses(socket, 1000).values());
    }

    assertThat(responses)
        .filteredOn(Failure.class::isInstance)
        .allMatch(failure -> ((Failure) failure).description().contains("Too many logs"));
    // The documented limit for 512 MiB. A node that is briefly marked as down grants no seal.
    assertThat(responses)
        .filteredOn(
            response -> response instanceof StatusResponse status && status.result() == Result.OK)
        .hasSizeBetween(52_000, 52_428);
    for (int count = 0; count < 20; count++) {
      assertThat(executeRequest(socket, createSeal(logCount, 1))).isInstanceOf(Failure.class);
    }
    assertThat(((StatusResponse) executeRequest(socket, createSeal(0, 2))).result())
        .isEqualTo(Result.OK);
  }

  private static Seal createSeal(int logIndex, long epoch) {
    return new Seal(
        QuorumLogId.ofMetadataLog(LogName.of("log-" + logIndex), PARTITION_COUNT),
        epoch,
        1,
        Long.MAX_VALUE);
  }

  private Socket openSocket(int port) throws IOException {
    sockets.add(new Socket(InetAddress.getLoopbackAddress(), port));
    return sockets.getLast();
  }

  private Socket connectClient(TrafficClass trafficClass) throws IOException {
    Socket socket = openSocket(node.port());
    int version = Release.CURRENT.maxFeatureLevel();
    sendMessage(socket, 0, new Hello(version, version, Hello.ANY_CLUSTER, "", trafficClass));
    return socket;
  }

  private static Message executeRequest(Socket socket, Message request) throws IOException {
    sendMessage(socket, 2, request);
    return readResponses(socket, 1).get(2L);
  }

  /** Waits for the responses to the first {@code requestCount} even request ids, from 2. */
  private static Map<Long, Message> readResponses(Socket socket, int requestCount)
      throws IOException {
    var input = new DataInputStream(socket.getInputStream());
    Map<Long, Message> responses = new HashMap<>();
    while (responses.size() < requestCount) {
      int bodyBytes = input.readInt();
      ByteBuf frame = Unpooled.buffer().writeInt(bodyBytes).writeInt(input.readInt());
      Frames.readFrame(frame.writeBytes(input.readNBytes(bodyBytes)), responses::put);
      responses.keySet().removeIf(id -> id < 2 || id % 2 != 0);
    }
    return responses;
  }

  private static void sendMessage(Socket socket, long requestId, Message message)
      throws IOException {
    ByteBuf frame = Unpooled.buffer();
    Frames.writeFrame(frame, requestId, message);
    writeBytes(socket, frame);
  }

  private static void writeBytes(Socket socket, ByteBuf bytes) throws IOException {
    socket.getOutputStream().write(ByteBufUtil.getBytes(bytes));
  }
}
