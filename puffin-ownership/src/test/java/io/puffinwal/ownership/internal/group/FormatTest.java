package io.puffinwal.ownership.internal.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.puffinwal.ownership.internal.io.Message;
import io.puffinwal.ownership.internal.io.MessageAssembler;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Members of different releases share a group, so these bytes must never change. */
class FormatTest {
  private static final MemberInfo MEMBER = new MemberInfo("m", 1, "z", "a", 300, 2, true, false);
  private static final String MEMBER_HEX = "016d" + "01" + "017a" + "0161" + "ac02" + "020100";

  @Test
  void keyIsThePrefixOfSha256() {
    assertThat(ItemKeys.computeKey("abc")).isEqualTo(0xba7816bf8f01cfeaL);
    assertThat(ItemKeys.getSlot(0xba7816bf8f01cfeaL)).isEqualTo(0x3a78 >>> 1);
  }

  @Test
  void heartbeatHasItsStoredLayout() {
    Heartbeat heartbeat =
        new Heartbeat(
            MEMBER,
            new MemberStatus(3, 2, 1, List.of("l")),
            List.of(new Report(Report.Kind.FENCED, -1, 5, 6)),
            7,
            8);
    String hex040 = MEMBER_HEX + "03020101016c" + "0102" + "ffffffffffffffffff01" + "0506" + "07";
    String hex = hex040 + "08";

    assertThat(HexFormat.of().formatHex(heartbeat.encodeMessage().body())).isEqualTo(hex);
    assertThat(Heartbeat.decodeMessage(readRecord("817f" + "01" + "2300" + hex + "00")))
        .as("with a trailing field")
        .isEqualTo(heartbeat);
    assertThat(Heartbeat.decodeMessage(new Message(Heartbeat.TAG, HexFormat.of().parseHex(hex040))))
        .as("of release 0.4.0")
        .isEqualTo(new Heartbeat(MEMBER, heartbeat.status(), heartbeat.reports(), 7, 0));
  }

  @Test
  void updateHasItsStoredLayoutAndNoPrefixOfItDecodes() {
    TableUpdate update =
        new TableUpdate(
            true,
            new CoordinatorStatus("m", "z", 300, false, 7, 8, 9, List.of("n")),
            List.of(Map.entry(7, MEMBER)),
            List.of(6),
            List.of(Map.entry(5L, new Assignment(1, 2, 3, 4, true))),
            List.of(4L));
    String hex =
        "01"
            + "016d017aac020007080901016e"
            + "0107"
            + MEMBER_HEX
            + "0106"
            + "01050102030401"
            + "0104";
    byte[] body = update.encodeMessage().body();

    assertThat(HexFormat.of().formatHex(body)).isEqualTo(hex);
    assertThat(TableUpdate.decodeMessage(update.encodeMessage())).isEqualTo(update);
    for (int length = 0; length < body.length; length++) {
      Message prefix = new Message(TableUpdate.TAG, Arrays.copyOf(body, length));
      assertThatIllegalArgumentException().isThrownBy(() -> TableUpdate.decodeMessage(prefix));
    }
  }

  private static Message readRecord(String hex) {
    return new MessageAssembler().addRecord(HexFormat.of().parseHex(hex));
  }
}
