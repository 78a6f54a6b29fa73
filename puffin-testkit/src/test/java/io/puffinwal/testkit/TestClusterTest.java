package io.puffinwal.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.client.AppendOutcome;
import io.puffinwal.client.AppendRejectedException;
import io.puffinwal.client.FencedException;
import io.puffinwal.client.LogNotFoundException;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.OutcomeUnknownException;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.UnavailableException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TestClusterTest {
  private static final String LOG = "payments";

  private final TestCluster cluster = TestCluster.start();
  private final PuffinClient client = createClient(cluster);

  private static PuffinClient createClient(TestCluster cluster) {
    return cluster.createClientBuilder().setOperationTimeout(Duration.ofMinutes(1)).build();
  }

  @AfterEach
  void closeCluster() {
    client.close();
    cluster.close();
  }

  @Test
  void fencingRejectsNextAppend() {
    LogWriter writer = client.openWriter(LOG).join();
    appendText(writer, "first").join();

    assertThat(cluster.fenceLog(LOG)).isGreaterThan(writer.getEpoch());

    assertThatThrownBy(appendText(writer, "second")::join)
        .hasCauseInstanceOf(AppendRejectedException.class);
    assertThat(writer.waitForTermination().join()).isInstanceOf(FencedException.class);
    assertThat(readLog()).containsExactly("first");
  }

  @ParameterizedTest
  @EnumSource(AppendOutcome.class)
  void unknownOutcomeResolvesAsRequestedAndAffectsNoOtherLog(AppendOutcome outcome) {
    LogWriter otherWriter = client.openWriter("other").join();
    LogWriter writer = client.openWriter(LOG).join();
    List<String> expectedRecords = new ArrayList<>();
    for (int round = 0; round < 12; round++) {
      for (int index = 0; index < round % 3; index++) {
        appendText(writer, "acknowledged").join();
        expectedRecords.add("acknowledged");
      }
      long epoch = writer.getEpoch();
      long sequence = expectedRecords.size();

      cluster.forceUnknownOutcome(LOG, outcome);
      var append = appendText(writer, "unknown " + round);
      var otherAppend = appendText(otherWriter, "other");
      var pipelinedAppend = appendText(writer, "pipelined");

      assertThatThrownBy(append::join).hasCauseInstanceOf(OutcomeUnknownException.class);
      assertThatThrownBy(pipelinedAppend::join)
          .cause()
          .isInstanceOfAny(OutcomeUnknownException.class, AppendRejectedException.class);
      assertThat(otherAppend.join()).isEqualTo(round);
      writer = client.openWriter(LOG).join();
      assertThat(client.resolveAppend(LOG, epoch, sequence).join()).isEqualTo(outcome);
      if (outcome == AppendOutcome.COMMITTED) {
        expectedRecords.add("unknown " + round);
      }
    }
    assertThat(readLog()).isEqualTo(expectedRecords);
  }

  @ParameterizedTest
  @EnumSource(AppendOutcome.class)
  void unknownOutcomeAppliesToLargestRecordOfNewLog(AppendOutcome outcome) {
    cluster.forceUnknownOutcome(LOG, outcome);
    LogWriter writer = client.openWriter(LOG, 7).join();

    assertThatThrownBy(writer.appendRecord(new byte[LogWriter.MAX_PAYLOAD_BYTES])::join)
        .hasCauseInstanceOf(OutcomeUnknownException.class);

    client.openWriter(LOG, 8).join();
    assertThat(client.resolveAppend(LOG, 7, 0).join()).isEqualTo(outcome);
  }

  @Test
  void fencedWriterDoesNotConsumeUnknownOutcome() {
    LogWriter fencedWriter = client.openWriter(LOG).join();
    try (PuffinClient successor = createClient(cluster)) {
      LogWriter writer = successor.openWriter(LOG).join();

      cluster.forceUnknownOutcome(LOG, AppendOutcome.COMMITTED);

      assertThatThrownBy(appendText(fencedWriter, "stale")::join)
          .hasCauseInstanceOf(AppendRejectedException.class);
      assertThatThrownBy(appendText(writer, "current")::join)
          .hasCauseInstanceOf(OutcomeUnknownException.class);
    }
    cluster.fenceLog(LOG);
    assertThat(readLog()).containsExactly("current");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, LogWriter.MAX_PAYLOAD_BYTES})
  void appendStaysPendingUntilMajorityIsRestored(int payloadBytes) {
    LogWriter writer = client.openWriter(LOG).join();
    writer.appendRecord(new byte[payloadBytes]).join();

    cluster.loseMajority();
    var append = writer.appendRecord(new byte[payloadBytes]);
    try (PuffinClient otherClient =
        cluster.createClientBuilder().setOperationTimeout(Duration.ofMillis(500)).build()) {
      assertThatThrownBy(otherClient.openWriter("other")::join)
          .hasCauseInstanceOf(UnavailableException.class);
    }
    assertThat(append).isNotDone();

    cluster.restoreMajority();
    assertThat(append.join()).isEqualTo(1);
  }

  @Test
  void closeReleasesThreadsAndSockets() throws Exception {
    closeCluster();
    Set<Thread> initialThreads = Thread.getAllStackTraces().keySet();
    List<String> initialSockets = listSockets();
    try (TestCluster secondCluster = TestCluster.start();
        PuffinClient secondClient = createClient(secondCluster)) {
      appendText(secondClient.openWriter(LOG).join(), "first").join();
      secondCluster.fenceLog(LOG);
      secondCluster.loseMajority();
      assertThat(listSockets()).hasSizeGreaterThan(initialSockets.size());
    }

    assertThat(listSockets()).isSubsetOf(initialSockets);
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (!initialThreads.contains(thread)) {
        assertThat(thread.join(Duration.ofSeconds(30))).as(thread.getName()).isTrue();
      }
    }
  }

  @Test
  void rejectsInvalidArguments() {
    assertThatThrownBy(() -> TestCluster.start(1024))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("nodeCapacityBytes");
    assertThatThrownBy(() -> cluster.fenceLog("missing")).isInstanceOf(LogNotFoundException.class);
    assertThatThrownBy(() -> cluster.forceUnknownOutcome("", AppendOutcome.ABSENT))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void closedClusterRefusesFaults() {
    closeCluster();

    assertThatThrownBy(cluster::loseMajority)
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("closed");
    assertThatThrownBy(() -> cluster.fenceLog(LOG)).isInstanceOf(IllegalStateException.class);
  }

  private static CompletableFuture<Long> appendText(LogWriter writer, String text) {
    return writer.appendRecord(text.getBytes(UTF_8));
  }

  private List<String> readLog() {
    var reader = client.openReader(LOG);
    long endSequence = reader.getRange().join().endSequenceExclusive();
    List<String> texts = new ArrayList<>();
    while (texts.size() < endSequence) {
      for (LogRecord record : reader.readRecords(texts.size(), endSequence, 1 << 20).join()) {
        texts.add(new String(record.payload(), UTF_8));
      }
    }
    return texts;
  }

  /** Returns the sockets that this process has open. */
  private static List<String> listSockets() throws IOException {
    List<String> sockets = new ArrayList<>();
    try (var descriptors = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
      for (Path descriptor : descriptors) {
        try {
          sockets.add(Files.readSymbolicLink(descriptor).toString());
        } catch (NoSuchFileException expected) {
          // The descriptor was closed after it was listed.
        }
      }
    }
    sockets.removeIf(target -> !target.startsWith("socket:"));
    return sockets;
  }
}
