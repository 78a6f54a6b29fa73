package io.puffinwal.client.internal.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.message.Ping;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class StreamTableTest {
  @Test
  void dropsALateMessageOfAnUnregisteredStream() {
    StreamTable table = new StreamTable();
    List<String> receivers = new ArrayList<>();
    long oldId = table.register((channel, message) -> receivers.add("old"));
    table.unregister(oldId);
    long newId = table.register((channel, message) -> receivers.add("new"));
    table.unregister(oldId);

    for (long streamId : new long[] {oldId, newId, 1001}) {
      table.dispatch(null, streamId, new Ping());
    }

    assertThat(receivers).containsExactly("new");
    assertThat(newId).isOdd();
  }
}
