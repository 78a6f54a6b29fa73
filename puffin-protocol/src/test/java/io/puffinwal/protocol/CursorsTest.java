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
      expected.forEach((id, sequence) -> assertThat(getSequence(merged, id)).isEqualTo(sequence));
      assertThat(Wire.decode(Unpooled.wrappedBuffer(Wire.encode(merged::encode)), Cursors::decode))
          .isEqualTo(merged);
    }
  }

  @Test
  void cursorsOfBothFeatureLevelsMergeInAnyOrder() {
    List<Cursors> ascending =
        List.of(
            createTagged(4, 9),
            Cursors.of(1, 5),
            createTagged(5, 2),
            createTagged(5, 3),
            Cursors.of(1, new LogPosition(0, 1, 5)),
            createTagged(6, 1),
            createTagged((1L << 47) - 1, Long.MAX_VALUE),
            createTagged(1L << 47, 1),
            Cursors.of(1, new LogPosition(1, Long.MAX_VALUE, 2)),
            Cursors.of(1, new LogPosition(1, 1L << 62, 3)));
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
        .map(cursors -> getSequence(cursors, 1L))
        .containsExactly(4L, 5L, 5L, 5L, 5L, 6L, (1L << 47) - 1, 1L << 47, 2L, 3L);
    assertThat(ascending).map(Cursors::computeDigest).doesNotHaveDuplicates();
  }

  /** Release 0.3.1 has computed the bytes and the digest. */
  @Test
  void taggedCursorsKeepTheirBytesAndDigest() {
    byte[] encoded = HexFormat.of().parseHex("02fffffffffffffffe88805000000000000000020a");
    Cursors cursors = Cursors.of(2, 10).mergeWith(createTagged(20, 7));

    assertThat(Wire.decode(Unpooled.wrappedBuffer(encoded), Cursors::decode)).isEqualTo(cursors);
    assertThat(Wire.encode(cursors::encode)).isEqualTo(encoded);
    assertThat(cursors.computeDigest()).isEqualTo(5829124644549993599L);
    LogPosition position = cursors.getPosition(List.of(1L));
    assertThat(position.matchesEpoch(7)).isTrue();
    assertThat(position.matchesEpoch(8)).isFalse();
  }

  @Test
  void listsOnlyCursorsAboveTheSequence() {
    Cursors cursors =
        Cursors.of(1, new LogPosition(3, 1, 10))
            .mergeWith(Cursors.of(2, new LogPosition(3, 7, 20)));

    assertThat(cursors.listIdsAbove(3, 19)).containsExactly(2L);
    assertThat(cursors.listIdsAbove(3, 20)).isEmpty();
  }

  @Test
  void fullLayoutKeepsPositionsAndTags() {
    var position = new LogPosition(3, 1L << 50, 10);
    Cursors cursors = Cursors.of(2, position).mergeWith(createTagged(20, 7));

    Cursors decoded =
        Wire.decode(Unpooled.wrappedBuffer(Wire.encode(cursors::encode)), Cursors::decode);

    assertThat(decoded).isEqualTo(cursors);
    assertThat(decoded.getPosition(List.of(1L, 2L))).isEqualTo(position);
  }

  @Test
  void removesOnlyTheCursorsOfDroppedConsumers() {
    Cursors cursors = Cursors.of(1, 10).mergeWith(Cursors.of(2, 20));

    assertThat(getSequence(cursors, 1L, 2L)).isEqualTo(20);
    Cursors remaining = cursors.removeIf(id -> id == 2, 7);
    assertThat(getSequence(remaining, 1L, 2L)).isEqualTo(10);
    assertThat(remaining.getRemovalVersion()).isEqualTo(7);
    assertThat(cursors.removeIf(id -> id == 3, 7).getRemovalVersion()).isZero();
  }

  private static Cursors createTagged(long sequence, long epoch) {
    return Cursors.ofTagged(1, new LogPosition(0, epoch, sequence));
  }

  private static long getSequence(Cursors cursors, Long... consumerIds) {
    return cursors.getPosition(List.of(consumerIds)).sequence();
  }
}
