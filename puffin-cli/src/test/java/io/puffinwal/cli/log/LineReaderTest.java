package io.puffinwal.cli.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class LineReaderTest {
  @Property(tries = 200, seed = "1")
  void restoresEncodedRecordsAtAnyReadSize(
      @ForAll @Size(max = 20) List<byte[]> records,
      @ForAll @IntRange(min = 1, max = 100) int maxReadBytes,
      @ForAll boolean useHex)
      throws IOException {
    RecordEncoding encoding = useHex ? RecordEncoding.HEX : RecordEncoding.BASE64;
    var text = new ByteArrayOutputStream();
    for (byte[] record : records) {
      text.writeBytes(encoding.encodeRecord(record));
      text.write('\n');
    }
    var input =
        new ByteArrayInputStream(text.toByteArray()) {
          @Override
          public synchronized int read(byte[] buffer, int offset, int length) {
            return super.read(buffer, offset, Math.min(length, maxReadBytes));
          }
        };
    var reader = new LineReader(input, Integer.MAX_VALUE);

    for (byte[] record : records) {
      assertThat(encoding.decodeLine(reader.readLine())).isEqualTo(record);
    }
    assertThat(reader.readLine()).isNull();
  }

  @Test
  void rejectsLineAboveLimit() throws IOException {
    var reader = new LineReader(new ByteArrayInputStream(new byte[] {1, 2, '\n', 1, 2, 3}), 2);

    assertThat(reader.readLine()).containsExactly(1, 2);
    assertThatIllegalArgumentException()
        .isThrownBy(reader::readLine)
        .withMessageContaining("2 bytes");
  }
}
