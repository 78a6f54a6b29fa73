package io.puffinwal.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;

class LogNameSharingTest {
  @Test
  void decodedIdsOfOneLogShareItsLongName() {
    LogName name = LogName.of("x".repeat(Limits.MAX_NAME_BYTES));
    LogName otherName = LogName.of("y".repeat(Limits.MAX_NAME_BYTES));

    QuorumLogId metadataLogId = copyId(QuorumLogId.ofMetadataLog(name, 64));
    QuorumLogId segmentId = copyId(new QuorumLogId(name, 3, 1, 0));

    assertThat(segmentId.name()).isEqualTo(name).isSameAs(metadataLogId.name());
    assertThat(copyId(new QuorumLogId(otherName, 3, 1, 0)).name()).isEqualTo(otherName);
  }

  private static QuorumLogId copyId(QuorumLogId id) {
    ByteBuf encoded = Unpooled.buffer();
    id.encode(encoded);
    return QuorumLogId.decode(encoded);
  }
}
