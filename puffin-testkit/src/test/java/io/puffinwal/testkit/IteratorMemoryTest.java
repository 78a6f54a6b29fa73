package io.puffinwal.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.RecordIterator;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class IteratorMemoryTest {
  private static final int ITERATOR_COUNT = 150;
  private static final int RECORD_BYTES = 4_000;
  private static final int BATCH_SIZE = 50;
  private static final int SINGLE_RECORD_COUNT = 200;

  /** One thread merges all iterators, so each holds its page while the others need theirs. */
  @Test
  void pausedIteratorsStayWithinTheReadAheadAndStopNoOther() {
    try (TestCluster cluster = TestCluster.start();
        PuffinClient owner = cluster.createClientBuilder().build();
        PuffinClient client = cluster.createClientBuilder().build()) {
      LogWriter writer = owner.openWriter("log").join();
      for (int count = 0; count < SINGLE_RECORD_COUNT; count++) {
        var _ = writer.appendRecord(new byte[RECORD_BYTES]);
      }
      writer.appendBatch(Collections.nCopies(BATCH_SIZE, new byte[RECORD_BYTES])).join();
      int recordCount = SINGLE_RECORD_COUNT + BATCH_SIZE;
      List<RecordIterator> iterators =
          IntStream.range(0, ITERATOR_COUNT)
              .mapToObj(index -> client.openReader("log").iterateRecords(0, recordCount))
              .toList();

      assertThat(iterators).allMatch(records -> records.next().sequence() == 0);
      assertThat(client.getMetrics().readRecordCount() * RECORD_BYTES)
          .isLessThan((64L << 20) + ITERATOR_COUNT * (16L << 10));
      for (int sequence = 1; sequence < recordCount; sequence++) {
        for (RecordIterator records : iterators) {
          assertThat(records.next().sequence()).isEqualTo(sequence);
        }
      }
      assertThat(iterators).noneMatch(RecordIterator::hasNext);
    }
  }
}
