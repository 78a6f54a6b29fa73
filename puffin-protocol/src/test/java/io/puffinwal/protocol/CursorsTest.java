package io.puffinwal.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CursorsTest {
  @Test
  void mergeTakesEachMaximumInAnyOrder() {
    var random = new Random(1);
    for (int trial = 0; trial < 200; trial++) {
      Map<Long, Long> expected = new HashMap<>();
      Cursors[] replicas = {Cursors.NONE, Cursors.NONE};
      for (int count = random.nextInt(12); count > 0; count--) {
        long consumerId = random.nextLong(1, 8);
        long sequence = random.nextLong(100);
        expected.merge(consumerId, sequence, Math::max);
        int index = random.nextInt(2);
        replicas[index] = replicas[index].mergeWith(Cursors.of(consumerId, sequence));
      }

      Cursors merged = replicas[0].mergeWith(replicas[1]);

      assertThat(merged).isEqualTo(replicas[1].mergeWith(replicas[0]));
      expected.forEach(
          (id, sequence) -> assertThat(merged.getSequence(List.of(id))).isEqualTo(sequence));
      assertThat(Wire.decode(Unpooled.wrappedBuffer(Wire.encode(merged::encode)), Cursors::decode))
          .isEqualTo(merged);
    }
  }

  @Test
  void taggedAndUntaggedCursorsMergeInAnyOrder() {
    List<Cursors> ascending =
        List.of(
            Cursors.of(1, 4, 9),
            Cursors.of(1, 5),
            Cursors.of(1, 5, 2),
            Cursors.of(1, 5, 3),
            Cursors.of(1, 6, 1),
            Cursors.of(1, (1L << 47) - 1, Long.MAX_VALUE),
            Cursors.of(1, 1L << 47, 1));
    for (int index = 0; index < ascending.size(); index++) {
      Cursors greater = ascending.get(index);
      for (Cursors lesser : ascending.subList(0, index)) {
        assertThat(lesser.mergeWith(greater)).isEqualTo(greater);
        assertThat(greater.mergeWith(lesser)).isEqualTo(greater);
      }
      byte[] encoded = Wire.encode(greater::encode);
      assertThat(Wire.decode(Unpooled.wrappedBuffer(encoded), Cursors::decode)).isEqualTo(greater);
    }
    assertThat(ascending)
        .map(cursors -> cursors.getSequence(List.of(1L)))
        .containsExactly(4L, 5L, 5L, 5L, 6L, (1L << 47) - 1, 1L << 47);
  }

  /** Release 0.3.1 has computed the bytes and the digest. */
  @Test
  void cursorsKeepTheirBytesAndDigest() {
    byte[] encoded = HexFormat.of().parseHex("02fffffffffffffffe88805000000000000000020a");
    Cursors cursors = Cursors.of(2, 10).mergeWith(Cursors.of(1, 20, 7));

    assertThat(Wire.decode(Unpooled.wrappedBuffer(encoded), Cursors::decode)).isEqualTo(cursors);
    assertThat(Wire.encode(cursors::encode)).isEqualTo(encoded);
    assertThat(cursors.computeDigest()).isEqualTo(5829124644549993599L);
  }

  @Test
  void onlyATagContradictsAKnownEpoch() {
    Cursors cursors = Cursors.of(1, 10).mergeWith(Cursors.of(2, 20, 7));

    assertThat(cursors.getCursor(List.of(1L)).contradictsEpoch(8)).isFalse();
    Cursors.Cursor tagged = cursors.getCursor(List.of(1L, 2L));
    assertThat(tagged.contradictsEpoch(8)).isTrue();
    assertThat(tagged.contradictsEpoch(7)).isFalse();
    assertThat(tagged.contradictsEpoch(0)).isFalse();
    assertThat(cursors.listIdsAbove(19)).containsExactly(2L);
    assertThat(cursors.listIdsAbove(20)).isEmpty();
  }

  @Test
  void removesOnlyTheCursorsOfDroppedConsumers() {
    Cursors cursors = Cursors.of(1, 10).mergeWith(Cursors.of(2, 20));

    assertThat(cursors.getSequence(List.of(1L, 2L))).isEqualTo(20);
    Cursors remaining = cursors.removeIf(id -> id == 2, 7);
    assertThat(remaining.getSequence(List.of(1L, 2L))).isEqualTo(10);
    assertThat(remaining.getRemovalVersion()).isEqualTo(7);
    assertThat(cursors.removeIf(id -> id == 3, 7).getRemovalVersion()).isZero();
  }
}
