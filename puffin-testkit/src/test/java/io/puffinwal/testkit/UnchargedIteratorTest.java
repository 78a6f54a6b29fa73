package io.puffinwal.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.RecordIterator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Iterators of a client whose read-ahead budget is exhausted by idle iterators. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class UnchargedIteratorTest {
  private static final int RECORD_BYTES = 4_000;
  private static final int RECORD_COUNT = 600;
  private static final int SMALL_PAGE_RECORD_COUNT = (16 << 10) / RECORD_BYTES;
  private static final int ITERATOR_COUNT = 100;

  /** The records of four pages of 1 MiB, which the client's only reader thread may cache. */
  private static final int CACHED_RECORD_COUNT = (4 << 20) / RECORD_BYTES;

  private static TestCluster cluster;
  private PuffinClient client;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start();
    try (PuffinClient owner = cluster.createClientBuilder().build()) {
      for (int batchSize : List.of(1, 3, 10, 200)) {
        LogWriter writer = owner.openWriter("log/" + batchSize).join();
        List<byte[]> batch = Collections.nCopies(batchSize, new byte[RECORD_BYTES]);
        IntStream.range(0, RECORD_COUNT / batchSize)
            .mapToObj(index -> writer.appendBatch(batch))
            .toList()
            .forEach(CompletableFuture::join);
      }
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  /** An iterator whose first read is a small page has found the budget exhausted. */
  @BeforeEach
  void exhaustReadAheadBudget() {
    // A fixed window keeps the page size independent of the machine's load.
    client =
        cluster.createClientBuilder().setIoThreadCount(1).setMinReadWindowBytes(4 << 20).build();
    long previousCount;
    do {
      previousCount = getReadRecordCount();
      openIterator(1).next();
    } while (getReadRecordCount() - previousCount > SMALL_PAGE_RECORD_COUNT);
  }

  @AfterEach
  void closeClient() {
    client.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 10})
  void idleIteratorsDoNotLimitAnotherToSmallPages(int batchSize) {
    // These stop inside a page, so they fill the cache of uncharged pages too.
    for (int count = 0; count < 8; count++) {
      takeRecords(List.of(openIterator(1)), 0, 5 * SMALL_PAGE_RECORD_COUNT);
    }
    RecordIterator records = openIterator(batchSize);
    int readCount = 0;
    for (int sequence = 0; sequence < RECORD_COUNT; sequence++) {
      long previousCount = getReadRecordCount();
      assertThat(records.next().sequence()).isEqualTo(sequence);
      readCount += getReadRecordCount() > previousCount ? 1 : 0;
    }

    assertThat(records.hasNext()).isFalse();
    assertThat(readCount).isLessThan(RECORD_COUNT / SMALL_PAGE_RECORD_COUNT / 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 10})
  void evictionsLoseNoRecordAndCauseFewRepeatedReads(int batchSize) {
    List<RecordIterator> iterators = openIterators(8, batchSize);
    long previousCount = getReadRecordCount();
    takeRecords(iterators, 0, RECORD_COUNT);

    assertThat(iterators).noneMatch(RecordIterator::hasNext);
    assertThat(getReadRecordCount() - previousCount).isLessThan(3L * 8 * RECORD_COUNT);
  }

  @Test
  void iteratorsThatPauseInsideALargePageHoldOnlyASlice() {
    checkHeldRecords(1, 140, 250);
  }

  @Test
  @ExpectedToFail(
      value = "KI-520: an iterator holds its current batch without a charge",
      withExceptions = AssertionError.class)
  void iteratorsThatPauseInsideALargeBatchHoldOnlyASlice() {
    checkHeldRecords(200, 1, 200);
  }

  /** The records that iterators return after a pause, but do not read then, were on the heap. */
  private void checkHeldRecords(int batchSize, int pauseSequence, int endSequence) {
    List<RecordIterator> iterators = new ArrayList<>();
    for (int count = 0; count < ITERATOR_COUNT; count++) {
      iterators.add(client.openReader("log/" + batchSize).iterateRecords(0, endSequence));
      takeRecords(List.of(iterators.get(count)), 0, pauseSequence);
    }
    long previousCount = getReadRecordCount();
    iterators.forEach(records -> takeRecords(List.of(records), pauseSequence, endSequence));
    long returnedCount = (long) ITERATOR_COUNT * (endSequence - pauseSequence);

    assertThat(returnedCount - (getReadRecordCount() - previousCount))
        .isLessThan(CACHED_RECORD_COUNT + ITERATOR_COUNT * SMALL_PAGE_RECORD_COUNT);
  }

  private static void takeRecords(
      List<RecordIterator> iterators, int startSequence, int endSequence) {
    for (int sequence = startSequence; sequence < endSequence; sequence++) {
      for (RecordIterator records : iterators) {
        assertThat(records.next().sequence()).isEqualTo(sequence);
      }
    }
  }

  private List<RecordIterator> openIterators(int iteratorCount, int batchSize) {
    return IntStream.range(0, iteratorCount).mapToObj(index -> openIterator(batchSize)).toList();
  }

  private RecordIterator openIterator(int batchSize) {
    return client.openReader("log/" + batchSize).iterateRecords(0, RECORD_COUNT);
  }

  private long getReadRecordCount() {
    return client.getMetrics().readRecordCount();
  }
}
