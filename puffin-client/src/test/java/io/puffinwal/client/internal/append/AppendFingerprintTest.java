package io.puffinwal.client.internal.append;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogRecord;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class AppendFingerprintTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 1000})
  void matchesOnlyTheWholeAppendWithItsTimestamp(int batchSize) {
    List<LogRecord> batch = createBatch(batchSize, 7);
    byte[] body =
        AppendBody.encodeBatch("log", batch.stream().map(LogRecord::payload).toList()).bytes();
    CRC32C crc = new CRC32C();
    crc.update(body);
    var expected =
        new AppendFingerprint(batchSize, body.length, AppendChecksums.finishCrc(crc, 7), 7);

    AppendFingerprint.Builder builder = new AppendFingerprint.Builder();
    for (int round = 0; round < 2; round++) {
      batch.forEach(builder::addRecord);
      assertThat(builder.takeFingerprint()).isEqualTo(expected);
    }
    assertThat(expected.matches(batch.subList(1, batchSize))).isFalse();
    assertThat(expected.matches(createBatch(batchSize, 8))).isFalse();
    assertThat(expected.hasBodyOf(createBatch(batchSize, 8))).isTrue();
    batch.get(batchSize - 1).payload()[0]++;
    assertThat(expected.hasBodyOf(batch)).isFalse();
  }

  private static List<LogRecord> createBatch(int batchSize, long timestampMillis) {
    return IntStream.range(0, batchSize)
        .mapToObj(
            index ->
                new LogRecord(index, 1, new byte[index + 1], timestampMillis, index, batchSize))
        .toList();
  }
}
