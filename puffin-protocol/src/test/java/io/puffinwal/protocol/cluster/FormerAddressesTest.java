package io.puffinwal.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.Wire;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class FormerAddressesTest {
  private static final NodeInfo NODE =
      new NodeInfo("a1", "a", "current:1", 1, NodeInfo.Mode.ACTIVE, NodeInfo.Condition.HEALTHY);
  private static final ClusterState STATE =
      new ClusterState(
          new UUID(1, 2),
          1,
          1,
          "",
          List.of("a"),
          new TreeMap<>(Map.of("a1", NODE)),
          List.of(Membership.createInitial(List.of("a1"))));

  @Test
  void keepsTheLatestDistinctAddressesThatNoNodeHas() {
    ClusterState state = STATE;
    for (int index = 0; index <= ClusterState.MAX_FORMER_ADDRESS_COUNT; index++) {
      state = state.addFormerAddress("host:" + index);
    }

    assertThat(state.addFormerAddress("host:5").addFormerAddress("current:1").formerAddresses())
        .hasSize(ClusterState.MAX_FORMER_ADDRESS_COUNT)
        .doesNotHaveDuplicates()
        .startsWith("host:1")
        .endsWith("host:5");
  }

  @Test
  void encodesThemInFormat4() {
    ClusterState state = STATE.addFormerAddress("former:1");
    byte[] encoded = encodeState(state);

    assertThat(encoded[0]).isEqualTo((byte) 4);
    assertThat(Wire.decode(Unpooled.wrappedBuffer(encoded), ClusterStateCodec::decode))
        .isEqualTo(state);
  }

  private static byte[] encodeState(ClusterState state) {
    return Wire.encode(out -> ClusterStateCodec.encode(state, out));
  }
}
