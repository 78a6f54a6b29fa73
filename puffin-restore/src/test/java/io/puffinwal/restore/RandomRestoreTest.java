package io.puffinwal.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.puffinwal.client.ConsumerCursor;
import io.puffinwal.client.ConsumerDescription;
import io.puffinwal.client.LogNotFoundException;
import io.puffinwal.client.LogRange;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.testkit.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Restores a random source into a randomly used cluster, with interruptions. The cluster must end
 * equal to the source, or the restore must refuse it before its first change.
 */
@Tag("slow")
@Timeout(300)
class RandomRestoreTest implements RestoreSource, RestoreAdmin {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final List<String> LOG_NAMES =
      List.of("_groups/group/joins", "_snapshots/group/ledger/1", "ledger/1", "ledger/2", "other");
  private static final List<String> PREFIXES = List.of("", "", "ledger/", "_snapshots/");

  private final TestCluster cluster = TestCluster.start();
  private final PuffinClient client =
      cluster.createClientBuilder().setOperationTimeout(TIMEOUT).build();
  private final List<SourceLog> logs = new ArrayList<>();
  private final List<SourceConsumer> consumers = new ArrayList<>();

  /** The reads of records and the administrative requests that succeed before one fails. */
  private final AtomicInteger remainingStepCount = new AtomicInteger();

  private boolean isStarted;

  static LongStream generateSeeds() {
    return LongStream.range(0, Long.getLong("puffin.restore.seedCount", 24));
  }

  @AfterEach
  void closeCluster() {
    client.close();
    cluster.close();
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void targetEqualsTheSourceOrIsUnchanged(long seed) {
    var random = new SplittableRandom(seed);
    LOG_NAMES.forEach(name -> logs.add(generateLog(name, random)));
    for (int index = 0; index < 4; index++) {
      consumers.add(generateConsumer("consumer-" + index, random));
    }
    boolean hasLogConflict = useLog(logs.get(random.nextInt(logs.size())), random);
    boolean hasConsumerConflict = useConsumer(consumers.getFirst(), random);

    if (hasLogConflict || hasConsumerConflict) {
      assertThat(catchThrowable(() -> restoreSource(Integer.MAX_VALUE)))
          .hasMessageContaining("Nothing was changed");
      assertThat(isStarted).isFalse();
      return;
    }
    for (int attempt = 0; attempt < 3; attempt++) {
      Throwable failure = catchThrowable(() -> restoreSource(random.nextInt(25)));
      if (failure != null) {
        assertThat(failure).hasMessageContaining("Injected failure");
      }
    }
    for (int attempt = 0; attempt < 2; attempt++) {
      restoreSource(Integer.MAX_VALUE);
      logs.forEach(this::assertLog);
      assertRegistrations();
    }
  }

  private static SourceLog generateLog(String name, SplittableRandom random) {
    long firstSequence = random.nextInt(3);
    boolean isDeleted = random.nextInt(5) == 0;
    long truncationPoint = firstSequence + (isDeleted ? 0 : random.nextInt(5));
    long endSequence = truncationPoint + (isDeleted ? 0 : random.nextInt(4));
    return new SourceLog(name, firstSequence, truncationPoint, endSequence, isDeleted, 5, 0, 1);
  }

  private SourceConsumer generateConsumer(String name, SplittableRandom random) {
    String prefix = PREFIXES.get(random.nextInt(PREFIXES.size()));
    if (random.nextInt(6) == 0) {
      return new SourceConsumer(name, prefix, "", /* isExpired= */ true, Map.of());
    }
    boolean includesInternalLogs = random.nextBoolean();
    Map<String, Long> cursors = new HashMap<>();
    for (SourceLog log : logs) {
      if (expectsHold(prefix, includesInternalLogs, log) && random.nextBoolean()) {
        cursors.put(log.name(), random.nextLong(log.firstSequence(), log.endSequence() + 1));
      }
    }
    return new SourceConsumer(
        name, prefix, "", false, includesInternalLogs, random.nextBoolean(), cursors);
  }

  /** The manual's rule, stated independently of the product's. */
  private static boolean expectsHold(String prefix, boolean includesInternalLogs, SourceLog log) {
    return prefix.isEmpty()
        ? includesInternalLogs || !log.name().startsWith("_")
        : log.name().startsWith(prefix);
  }

  /** May create and delete {@code log} in the cluster. Returns true if that prevents a restore. */
  private boolean useLog(SourceLog log, SplittableRandom random) {
    if (random.nextInt(3) > 0) {
      return false;
    }
    int recordCount = random.nextInt(3);
    LogWriter writer = client.openWriter(log.name()).join();
    for (int index = 0; index < recordCount; index++) {
      writer.appendRecord(new byte[0]).join();
    }
    writer.deleteLog().join();
    return recordCount != log.firstSequence();
  }

  /** May register {@code consumer} without flags. Returns true if that prevents a restore. */
  private boolean useConsumer(SourceConsumer consumer, SplittableRandom random) {
    if (random.nextBoolean()) {
      return false;
    }
    client.openConsumer(consumer.name(), consumer.logPrefix()).join().close();
    return consumer.isExpired();
  }

  private void restoreSource(int stepCount) {
    remainingStepCount.set(stepCount);
    new Restorer(this, this, new RestoreSettings(TIMEOUT, false))
        .restoreSource(cluster.createClientBuilder().setOperationTimeout(TIMEOUT));
  }

  private void assertLog(SourceLog log) {
    var reader = client.openReader(log.name());
    if (log.isDeleted()) {
      assertThat(catchThrowable(() -> reader.getRange().join()).getCause())
          .isInstanceOfSatisfying(
              LogNotFoundException.class,
              absence -> assertThat(absence.getDeletedEndSequence()).hasValue(log.endSequence()));
      return;
    }
    assertThat(reader.getRange().join())
        .extracting(LogRange::startSequenceInclusive, LogRange::endSequenceExclusive)
        .containsExactly(log.truncationPoint(), log.endSequence());
    try (var records = reader.iterateRecords(log.truncationPoint(), log.endSequence())) {
      records.forEachRemaining(
          record -> assertThat(record.payload()).containsExactly((byte) record.sequence()));
    }
    assertThat(client.listLogCursors(log.name()).join())
        .isEqualTo(
            consumers.stream()
                .filter(consumer -> !consumer.isExpired())
                .filter(
                    consumer ->
                        expectsHold(consumer.logPrefix(), consumer.includesInternalLogs(), log))
                .map(
                    consumer ->
                        new ConsumerCursor(
                            consumer.name(),
                            log.name(),
                            consumer
                                .cursorsByLogName()
                                .getOrDefault(log.name(), log.firstSequence()),
                            log.truncationPoint(),
                            log.endSequence()))
                .toList());
  }

  private void assertRegistrations() {
    assertThat(client.describeConsumers().join())
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("id")
        .isEqualTo(
            consumers.stream()
                .filter(consumer -> !consumer.isExpired())
                .map(
                    consumer ->
                        new ConsumerDescription(
                            0,
                            consumer.name(),
                            consumer.logPrefix(),
                            "",
                            false,
                            consumer.includesInternalLogs(),
                            consumer.isExemptFromCap()))
                .toList());
  }

  private void takeStep() {
    if (remainingStepCount.getAndDecrement() <= 0) {
      throw new IllegalStateException("Injected failure");
    }
  }

  @Override
  public List<SourceLog> listLogs() {
    return logs;
  }

  @Override
  public List<SourceConsumer> listConsumers() {
    return consumers;
  }

  @Override
  public RecordReader openRecords(SourceLog log, long startSequence) {
    var sequences = LongStream.range(startSequence, log.endSequence()).iterator();
    return () -> {
      takeStep();
      return new SourceRecord(new byte[] {(byte) sequences.nextLong()}, 1);
    };
  }

  @Override
  public void startRestore(List<SourceConsumer> expiredConsumers) {
    isStarted = true;
    takeStep();
  }

  @Override
  public void acquireConsumer(SourceConsumer consumer) {
    takeStep();
  }

  @Override
  public void assignConsumer(SourceConsumer consumer) {
    takeStep();
  }
}
