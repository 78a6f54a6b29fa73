package io.puffinwal.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.Wire;
import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.index.ExtentCodec;
import io.puffinwal.storage.index.ExtentList;
import io.puffinwal.storage.journal.JournalEntries;
import io.puffinwal.storage.stream.StreamId;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class IndexPropertiesTest {
  /** Adds {@code chunk}, or removes its range. */
  record Change(boolean isRemoval, Extent chunk) {}

  @Provide
  Arbitrary<List<Change>> generateChanges() {
    return Combinators.combine(
            Arbitraries.of(true, false),
            Arbitraries.longs().between(0, 100),
            Arbitraries.integers().between(1, 30),
            Arbitraries.of(StreamId.class),
            Arbitraries.longs().between(0, 1L << 60),
            Arbitraries.integers().between(240, 1 << 22))
        .as(
            (isRemoval, firstIndex, count, stream, offset, length) ->
                new Change(isRemoval, Extent.ofChunk(firstIndex, count, stream, offset, length)))
        .list()
        .ofMaxSize(40);
  }

  @Property(seed = "1")
  void mapsEveryIndexToTheChunkThatWasPutLast(@ForAll("generateChanges") List<Change> changes) {
    TreeMap<Long, Extent> expected = new TreeMap<>();
    for (Change change : changes) {
      Extent chunk = change.chunk();
      LongStream.range(chunk.firstIndex(), chunk.endIndex())
          .forEach(i -> expected.compute(i, (_, _) -> change.isRemoval() ? null : chunk));
    }

    ExtentList list = applyChanges(changes);

    for (long index = 0; index < 140; index++) {
      Long storedIndex = expected.ceilingKey(index);
      assertThat(list.findStoredIndex(index))
          .isEqualTo(storedIndex == null ? Long.MAX_VALUE : storedIndex);
      assertThat(expected).doesNotContainKey(list.findMissingIndex(index));
      if (expected.containsKey(index)) {
        assertThat(list.getExtent(list.findPosition(index)).clipTo(index, index + 1))
            .isEqualTo(expected.get(index).clipTo(index, index + 1));
      }
    }
  }

  @Property(seed = "1")
  void decodesTheExtentsThatWereEncoded(@ForAll("generateChanges") List<Change> changes) {
    ExtentList list = applyChanges(changes);

    byte[] encoded =
        Wire.encode(out -> ExtentCodec.encodeExtents(list, 0, list.getExtentCount(), out));

    assertThat(Wire.decode(Unpooled.wrappedBuffer(encoded), ExtentCodec::decodeExtents))
        .isEqualTo(IntStream.range(0, list.getExtentCount()).mapToObj(list::getExtent).toList());
  }

  @Property(seed = "1")
  void acceptsOrRejectsMutatedEntriesCleanly(
      @ForAll("generateChanges") List<Change> changes, @ForAll int offset, @ForAll byte value) {
    byte[] entries =
        Wire.encode(
            out ->
                JournalEntries.encodeSnapshot(
                    out,
                    1,
                    TestRecords.createSegmentId(0),
                    TestRecords.createState(0, 130),
                    applyChanges(changes)));
    entries[Math.floorMod(offset, entries.length)] = value;

    assertThatCode(() -> StorageFuzzer.fuzzerTestOneInput(entries)).doesNotThrowAnyException();
  }

  private static ExtentList applyChanges(List<Change> changes) {
    ExtentList list = new ExtentList();
    for (Change change : changes) {
      if (change.isRemoval()) {
        list.removeRange(change.chunk().firstIndex(), change.chunk().endIndex());
      } else {
        list.putExtent(change.chunk());
      }
    }
    return list;
  }
}
