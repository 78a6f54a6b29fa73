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
              List.of(Membership.createInitial(List.of("a1"))))
          .withFeatureLevel(Release.MIN_FEATURE_LEVEL);

  /** Nodes and clients of release 0.3.1 include the addresses in the checksum of each delta. */
  @Test
  void passesOnTheAddressesOfFormat4() {
    byte[] format3 = encodeState(STATE);
    byte[] format4 =
        Wire.encode(
            out -> {
              out.writeByte(4).writeBytes(format3, 1, format3.length - 1).writeByte(1);
              Wire.writeString(out, "former:1");
            });

    ClusterState state = Wire.decode(Unpooled.wrappedBuffer(format4), ClusterStateCodec::decode);

    assertThat(state).isEqualTo(STATE.withFormerAddresses(List.of("former:1")));
    assertThat(encodeState(state)).isEqualTo(format4);
  }

  @Test
  void writesFormat3WithoutAddresses() {
    assertThat(encodeState(STATE)).startsWith(3);
  }

  @Test
  void writesANewFormatFromLevel6On() {
    assertThat(encodeState(STATE.withFeatureLevel(Release.RELEASE_040_FEATURE_LEVEL)))
        .startsWith(5);
  }

  private static byte[] encodeState(ClusterState state) {
    return Wire.encode(out -> ClusterStateCodec.encode(state, out));
  }
}
