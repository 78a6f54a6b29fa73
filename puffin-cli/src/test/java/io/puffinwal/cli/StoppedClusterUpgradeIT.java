package io.puffinwal.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.AppendOutcome;
import io.puffinwal.client.ConsumerInfo;
import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.RecordIterator;
import io.puffinwal.protocol.cluster.Release;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Real builds of earlier releases write logs and cursors, and stop during appends. This build then
 * opens their data. The constants are those of {@code src/test/data/WriteLogs.java}.
 */
class StoppedClusterUpgradeIT extends CommandClusterFixture {
  private static final int LOG_COUNT = 20;
  private static final int RECORD_COUNT = 40;
  private static final int TRUNCATION_POINT = 15;
  private static final String CLUSTER_FLAGS = "--partitions 64";
  private static final List<String> VERSIONS_WITHOUT_TIMESTAMPS = List.of("0.1.0", "0.2.0");

  private static final String ALLOW_VOLATILE_VARIABLE = "PUFFIN_CONFIG_STORAGE_ALLOW_VOLATILE";

  enum Signal {
    SIGTERM,
    SIGKILL
  }

  private final List<Process> programs = new ArrayList<>();

  /** The expected cursors of the consumer "feed". Empty if no release had consumers. */
  private final Map<String, Long> cursorByLog = new TreeMap<>();

  @AfterEach
  void killPrograms() {
    programs.forEach(Process::destroyForcibly);
  }

  /** The release whose data needs every step of the migration. */
  @Test
  void opensTheLogsAndCursorsOfAKilledClusterWithFormat2() throws Exception {
    verifyUpgrade(List.of("0.2.0"), 3, Signal.SIGKILL);
  }

  /**
   * A cluster that has passed through several releases keeps the level of the first until a raise.
   */
  @ParameterizedTest
  @EnabledIfSystemProperty(
      named = "puffin.allReleases",
      matches = "true",
      disabledReason = "Takes several minutes; bin/test-upgrades runs it")
  @CsvSource({
    "0.1.0, 3, SIGTERM",
    "0.1.0, 3, SIGKILL",
    "0.2.0, 3, SIGTERM",
    "0.3.0, 4, SIGTERM",
    "0.3.0, 4, SIGKILL",
    "0.3.1, 5, SIGTERM",
    "0.3.1, 5, SIGKILL",
    "0.2.0 0.3.0, 3, SIGTERM",
    "0.2.0 0.3.0, 3, SIGKILL",
    "0.2.0 0.3.0 raise, 4, SIGKILL",
    "0.2.0 0.3.1, 3, SIGTERM",
    "0.2.0 0.3.1 raise, 5, SIGKILL",
    "0.1.0 0.2.0 0.3.1, 3, SIGKILL",
    "0.3.0 0.3.1, 4, SIGTERM",
    "0.3.0 0.3.1, 4, SIGKILL"
  })
  void opensTheLogsAndCursorsOfEveryRelease(String versions, int featureLevel, Signal signal)
      throws Exception {
    verifyUpgrade(List.of(versions.split(" ")), featureLevel, signal);
  }

  private void verifyUpgrade(List<String> versions, int featureLevel, Signal signal)
      throws Exception {
    EarlierRelease release = writeHistory(versions);
    if (featureLevel < Release.MIN_FEATURE_LEVEL) {
      verifyRollingUpgradeIsRefused(release);
    }
    long acknowledgedEnd = stopDuringAppends(release, signal);

    selectCurrentRelease();
    runner.runSuccessfully("node check --full-stop --config cluster/a1.yaml");
    runner.startCluster(CLUSTER_FLAGS);

    verifyData(acknowledgedEnd);
    runner.runSuccessfully("cluster health --wait 2m");
    runner.runSuccessfully("node check --config cluster/a1.yaml");
    assertThat(
            runner
                .runSuccessfully("cluster status -o json")
                .parseJson()
                .get("featureLevel")
                .asInt())
        .isEqualTo(Release.MIN_FEATURE_LEVEL);

    runner.runSuccessfully("cluster raise-level --yes");
    openCluster().close();
    runner.startCluster(CLUSTER_FLAGS);

    verifyData(acknowledgedEnd);
    verifyAppends();
    verifyTimeSearch(
        /* hasTimestamps= */ !VERSIONS_WITHOUT_TIMESTAMPS.contains(versions.getFirst()));
  }

  /**
   * Runs the releases in turn on the same directories, and returns the last, which still runs. The
   * element "raise" raises the level instead.
   */
  private EarlierRelease writeHistory(List<String> versions) throws Exception {
    EarlierRelease release = null;
    for (String version : versions) {
      if (version.equals("raise")) {
        runner.waitForOutput("cluster raise-level --yes", "The feature level is");
        continue;
      }
      boolean isFirst = release == null;
      if (!isFirst) {
        runner.stopCluster();
      }
      release = EarlierRelease.buildRelease(version);
      runner.selectRelease(release);
      runner.startCluster(CLUSTER_FLAGS);
      if (isFirst) {
        assertThat(startProgram(release, "WriteLogs.java", List.of("create")).waitFor()).isZero();
      }
      if (!version.equals("0.1.0")) {
        commitCursors(release);
      }
    }
    return release;
  }

  /**
   * The first release leaves one log without a cursor, and some cursors on each side of the
   * truncation point. A later one advances only half of them.
   */
  private void commitCursors(EarlierRelease release) throws Exception {
    boolean isFirst = cursorByLog.isEmpty();
    List<String> arguments = new ArrayList<>(List.of("feed"));
    for (int index = 0; index < LOG_COUNT; index += isFirst ? 1 : 2) {
      long cursor = cursorByLog.merge("ledger/" + index, isFirst ? index : 3L, Long::sum);
      if (cursor > 0) {
        arguments.add("ledger/" + index + "=" + cursor);
      }
    }
    assertThat(startProgram(release, "CommitCursors.java", arguments).waitFor()).isZero();
  }

  /** The refused node must still start with {@code release}. */
  private void verifyRollingUpgradeIsRefused(EarlierRelease release) throws Exception {
    selectCurrentRelease();
    assertThat(runner.runCommand("node check --config cluster/a1.yaml").assertExitCode(1).stderr())
        .contains("below feature level 5", "stop all nodes");

    openCluster().getNodes().getFirst().process().kill();
    assertThat(runner.runCommand("node start --config cluster/a1.yaml").assertExitCode(1).stderr())
        .contains("has not migrated the cluster state", "stop all nodes");

    runner.removeVariable(ALLOW_VOLATILE_VARIABLE);
    runner.selectRelease(release);
    runner.startCluster(CLUSTER_FLAGS);
    runner.runSuccessfully("cluster health --wait 2m");
  }

  /** The test's directory may be on tmpfs, and version 0.1.0 lacks the key that allows that. */
  private void selectCurrentRelease() {
    runner.selectCurrentRelease();
    runner.setVariable(ALLOW_VOLATILE_VARIABLE, "true");
  }

  /** Returns the end of the acknowledged records of the log "active". */
  private long stopDuringAppends(EarlierRelease release, Signal signal) throws Exception {
    Process writer = startProgram(release, "WriteLogs.java", List.of("append"));
    for (int sequence = 0; sequence < 200; sequence++) {
      assertThat(writer.inputReader().readLine()).isEqualTo(String.valueOf(sequence));
    }
    FutureTask<Long> laterCount = new FutureTask<>(() -> writer.inputReader().lines().count());
    Thread.ofPlatform().daemon().start(laterCount);
    if (signal == Signal.SIGTERM) {
      runner.stopCluster();
    } else {
      openCluster().close();
    }
    // Unlike Process.destroyForcibly, this leaves the output open until all of it is read.
    writer.toHandle().destroyForcibly();
    return 200 + laterCount.get();
  }

  private void verifyData(long acknowledgedEnd) throws Exception {
    try (PuffinClient client = createClient()) {
      // First, so that the open meets the migration of the cursors.
      verifyConsumer(client);
      assertThat(client.listLogs("").join())
          .containsExactlyInAnyOrderElementsOf(
              Stream.concat(streamLogs(), Stream.of("active")).toList());
      for (String name : streamLogs().toList()) {
        verifyRecords(client, name, TRUNCATION_POINT, RECORD_COUNT);
      }
      assertThat(client.resolveAppend("ledger/1", 2, RECORD_COUNT - 1).join())
          .isEqualTo(AppendOutcome.COMMITTED);
      assertThat(client.resolveAppend("ledger/1", 1, RECORD_COUNT - 1).join())
          .isEqualTo(AppendOutcome.ABSENT);
      try (LogWriter writer = client.openWriter("active").join()) {
        assertThat(writer.getSettledEndSequence()).isBetween(acknowledgedEnd, acknowledgedEnd + 1);
        verifyRecords(client, "active", 0, writer.getSettledEndSequence());
      }
    }
  }

  /** The consumer receives every record from its cursors on, the truncated ones included. */
  private void verifyConsumer(PuffinClient client) {
    if (cursorByLog.isEmpty()) {
      assertThat(client.listConsumers().join()).isEmpty();
      return;
    }
    Map<String, Long> nextSequenceByLog = new TreeMap<>(cursorByLog);
    try (LogConsumer consumer = client.openConsumer("feed", "ledger/").join()) {
      while (nextSequenceByLog.values().stream().anyMatch(sequence -> sequence < RECORD_COUNT)) {
        for (LogPage page : consumer.pollPages(Duration.ofSeconds(1)).join()) {
          for (LogRecord record : page.records()) {
            verifyRecord(page.logName(), nextSequenceByLog.get(page.logName()), record);
            nextSequenceByLog.put(page.logName(), record.sequence() + 1);
          }
        }
      }
    }
    assertThat(client.listConsumers().join()).containsExactly(new ConsumerInfo("feed", "ledger/"));
  }

  private static void verifyRecords(PuffinClient client, String name, long start, long end) {
    var range = client.openReader(name).getRange().join();
    assertThat(range.startSequenceInclusive()).as(name).isEqualTo(start);
    assertThat(range.endSequenceExclusive()).as(name).isEqualTo(end);
    try (RecordIterator records = client.openReader(name).iterateRecords(start, end)) {
      for (long sequence = start; sequence < end; sequence++) {
        verifyRecord(name, sequence, records.next());
      }
    }
  }

  private static void verifyRecord(String name, long sequence, LogRecord record) {
    assertThat(record.sequence()).as(name).isEqualTo(sequence);
    assertThat(new String(record.payload(), UTF_8))
        .isEqualTo((name + "@" + sequence + ";").repeat(sequence == 17 ? 5000 : 5));
  }

  /** Each log continues after its last sequence, a deleted one too. */
  private void verifyAppends() throws Exception {
    try (PuffinClient client = createClient()) {
      for (String name : streamLogs().toList()) {
        assertThat(client.openWriter(name).join().appendRecord(new byte[1]).join())
            .isEqualTo(RECORD_COUNT);
      }
      assertThat(client.openWriter("deleted").join().appendRecord(new byte[1]).join()).isOne();
    }
  }

  /** A record without a timestamp precedes every time, so a search finds the appended record. */
  private void verifyTimeSearch(boolean hasTimestamps) throws Exception {
    Instant time = Instant.parse("2020-01-01T00:00:00Z");
    try (PuffinClient client = createClient()) {
      assertThat(client.openReader("ledger/1").findSequence(time).join())
          .isEqualTo(hasTimestamps ? TRUNCATION_POINT : RECORD_COUNT);
    }
    var result = runner.runCommand("log read ledger/1 -o json --since " + time);
    if (hasTimestamps) {
      assertThat(result.assertExitCode(1).stderr()).contains("--from " + TRUNCATION_POINT);
    } else {
      assertThat(result.assertExitCode(0).stdout().lines())
          .singleElement()
          .asString()
          .contains("\"sequence\":" + RECORD_COUNT);
    }
  }

  private static Stream<String> streamLogs() {
    return IntStream.range(0, LOG_COUNT).mapToObj(index -> "ledger/" + index);
  }

  private PuffinClient createClient() throws Exception {
    return openCluster().createClientBuilder().setOperationTimeout(Duration.ofMinutes(2)).build();
  }

  private Process startProgram(EarlierRelease release, String fileName, List<String> arguments)
      throws Exception {
    programs.add(
        release.startProgram(
            fileName,
            Stream.concat(Stream.of(openCluster().getEndpoints()), arguments.stream())
                .toArray(String[]::new)));
    return programs.getLast();
  }
}
