package io.puffinwal.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.Wire;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AppendFrameTest {
  private static final QuorumLogId ID = new QuorumLogId(LogName.of("log"), 3, 2, 0);
  private static final AppendFrame.Header HEADER = new AppendFrame.Header(3, -7, 9, 4, 8, 5);
  private static final RecordBatch RECORDS =
      RecordBatch.create(ID, 10, List.of(new byte[] {1, 2, 3}, new byte[0]));

  @Test
  void expandsEntriesToTheRequestsThatTheyAbbreviate() {
    AppendFrame frame = decodeFrame(encodeFrame(10, 2, RECORDS.getSizeBytes()));

    assertThat(frame.getHeader()).isEqualTo(HEADER);
    assertThat(frame.getSlot(1)).isEqualTo(7);
    assertThat(frame.areRecordsIntact(0, ID.getStableHash())).isTrue();
    assertThat(frame.areRecordsIntact(0, ID.getStableHash() + 1)).isFalse();
    assertThat(frame.expandEntry(0, ID))
        .isEqualTo(new Append(ID, 2, new Position(2, 9), 5, RECORDS));
    assertThat(frame.expandEntry(1, ID))
        .isEqualTo(new Append(ID, 2, Position.ZERO, 5, RecordBatch.createEmpty(0), -12));
  }

  @Test
  void detectsEveryFlippedBitByTheFrameOrRecordChecksum() {
    byte[] original = encodeFrame(10, 2, RECORDS.getSizeBytes());
    for (int bit = Integer.SIZE; bit < 8 * original.length; bit++) {
      byte[] bytes = original.clone();
      bytes[bit / 8] ^= (byte) (1 << (bit % 8));
      int recordOffset = bit / 8 - AppendFrame.HEADER_BYTES;
      if (recordOffset >= 0 && recordOffset < RECORDS.getSizeBytes()) {
        assertThat(decodeFrame(bytes).areRecordsIntact(0, ID.getStableHash())).isFalse();
      } else {
        assertThatThrownBy(() -> decodeFrame(bytes)).hasMessageContaining("checksum mismatch");
      }
    }
  }

  @Test
  void refusesEntryThatContradictsItsRecords() {
    int sizeBytes = RECORDS.getSizeBytes();

    assertThat(decodeFrame(encodeFrame(10, 1, sizeBytes)).areRecordsIntact(0, ID.getStableHash()))
        .isFalse();
    for (byte[] bytes :
        List.of(
            encodeFrame(10, 2, sizeBytes - 1),
            encodeFrame(10, 3, sizeBytes),
            encodeFrame(0, 2, sizeBytes),
            encodeFrame(Limits.MAX_RECORD_COUNT - 1, 2, sizeBytes))) {
      assertThatThrownBy(() -> decodeFrame(bytes)).hasMessageContaining("out of range");
    }
  }

  private static byte[] encodeFrame(long firstIndex, int recordCount, int recordBytes) {
    return Wire.encode(
        out -> {
          out.writeZero(AppendFrame.HEADER_BYTES).writeBytes(RECORDS.data().duplicate());
          AppendFrame.writeEntry(out, 6, firstIndex - 1, firstIndex, recordCount, recordBytes);
          AppendFrame.writeTruncation(out, 7, -12);
          AppendFrame.finishFrame(out, 0, RECORDS.getSizeBytes(), HEADER);
        });
  }

  private static AppendFrame decodeFrame(byte[] bytes) {
    List<Message> messages = new ArrayList<>();
    Frames.readFrame(Unpooled.wrappedBuffer(bytes), (requestId, message) -> messages.add(message));
    return (AppendFrame) messages.get(0);
  }
}
