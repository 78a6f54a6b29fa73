package io.puffinwal.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.storage.LiveLogs;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SlotMapTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void matchesHashMapWhenSlotsShareCachePositions() {
    for (int round = 0; round < 100; round++) {
      SlotMap slots = new SlotMap();
      Map<Integer, Long> expected = new HashMap<>();
      for (long step = 1; step < 200; step++) {
        int readSlot = generateSlot();
        assertThat(slots.getHandle(readSlot))
            .isEqualTo(expected.getOrDefault(readSlot, LiveLogs.NO_HANDLE));
        assertThat(slots.getHandle(~readSlot)).isEqualTo(LiveLogs.NO_HANDLE);

        int slot = generateSlot();
        long handle = random.nextBoolean() ? step : LiveLogs.NO_HANDLE;
        slots.setHandle(slot, handle);
        expected.put(slot, handle);
      }
    }
  }

  private int generateSlot() {
    return (random.nextInt(8) << 28) + random.nextInt(3);
  }
}
