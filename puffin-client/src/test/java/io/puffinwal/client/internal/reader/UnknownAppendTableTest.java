package io.puffinwal.client.internal.reader;

import static io.puffinwal.client.internal.reader.UnknownAppendTable.MAX_LATER_APPEND_COUNT;
import static io.puffinwal.client.internal.reader.UnknownAppendTable.MAX_WRITER_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogRecord;
import io.puffinwal.client.internal.reader.SharedReadState.LogEpoch;
import io.puffinwal.protocol.LogName;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

final class UnknownAppendTableTest {
  private static final LogName NAME = LogName.of("log");

  private final UnknownAppendTable table = new UnknownAppendTable();

  @Test
  void findsTheAppendThatContainsASequence() {
    addAppends(1, 2);

    assertThat(findFirstSequence(1, 9)).isEqualTo(-1);
    assertThat(findFirstSequence(1, 19)).isEqualTo(10);
    assertThat(findFirstSequence(1, 20)).isEqualTo(20);
    assertThat(findFirstSequence(2, 20)).isEqualTo(-1);
  }

  @Test
  void dropsTheLaterAppendsOfTheOldestWriterFirst() {
    addAppends(1, 3);
    addAppends(2, MAX_LATER_APPEND_COUNT + 1);

    assertThat(findFirstSequence(1, 30)).isEqualTo(10);
    assertThat(findFirstSequence(2, Long.MAX_VALUE)).isEqualTo(10L * (MAX_LATER_APPEND_COUNT + 1));
  }

  @Test
  void dropsTheOldestWriterBeyondTheLimit() {
    for (int epoch = 1; epoch <= MAX_WRITER_COUNT + 1; epoch++) {
      addAppends(epoch, 1);
    }

    assertThat(findFirstSequence(1, 10)).isEqualTo(-1);
    assertThat(findFirstSequence(2, 10)).isEqualTo(10);
  }

  /** The appends start at the multiples of 10. */
  private void addAppends(long epoch, int appendCount) {
    NavigableMap<Long, Predicate<List<LogRecord>>> matcherBySequence = new TreeMap<>();
    for (long index = 1; index <= appendCount; index++) {
      matcherBySequence.put(10 * index, batch -> true);
    }
    table.addAppends(new LogEpoch(NAME, epoch), matcherBySequence);
  }

  /** Returns -1 if the table has no such append. */
  private long findFirstSequence(long epoch, long sequence) {
    var append = table.findAppend(new LogEpoch(NAME, epoch), sequence);
    return append == null ? -1 : append.sequence();
  }
}
