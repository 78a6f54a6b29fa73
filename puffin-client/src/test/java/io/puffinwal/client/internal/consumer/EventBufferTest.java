package io.puffinwal.client.internal.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.ConsumerEvent;
import io.puffinwal.client.EventConsumer;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.SlotAssigned;
import io.puffinwal.client.SlotProgress;
import io.puffinwal.client.SlotRevoked;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class EventBufferTest {
  private static final int SLOT = EventConsumer.computeSlot("log");
  private static final int OTHER_SLOT = (SLOT + 1) % EventConsumer.SLOT_COUNT;

  private final EventBuffer buffer = new EventBuffer(5000, () -> {});

  @Test
  void revocationPrecedesTheBacklogOfOtherSlots() {
    LogPage page = createPage(1, 1);
    buffer.addEvent(page);
    buffer.addEvent(new SlotProgress(OTHER_SLOT, 1));
    buffer.addEvent(new SlotRevoked(OTHER_SLOT, 1));

    assertThat(takeEvents(1)).containsExactly(new SlotRevoked(OTHER_SLOT, 1), page);
    assertThat(buffer.isEmpty()).isTrue();
  }

  @Test
  void pollThatRevokesASlotHasNoLaterEventOfIt() {
    LogPage page = createPage(1, 1);
    List.of(new SlotRevoked(SLOT, 1), new SlotAssigned(SLOT, 2), page).forEach(buffer::addEvent);
    buffer.addEvent(new SlotRevoked(OTHER_SLOT, 1));

    assertThat(takeEvents(Long.MAX_VALUE))
        .containsExactly(new SlotRevoked(SLOT, 1), new SlotRevoked(OTHER_SLOT, 1));
    assertThat(takeEvents(Long.MAX_VALUE)).containsExactly(new SlotAssigned(SLOT, 2), page);
  }

  @Test
  void limitSplitsAPageBetweenBatches() {
    LogPage page = createPage(4, 3);
    buffer.addEvent(page);
    assertThat(buffer.hasSpace()).isFalse();

    assertThat(takeEvents(1)).containsExactly(selectRecords(page, 0, 3));
    assertThat(takeEvents(9000)).containsExactly(selectRecords(page, 3, 9));
    assertThat(buffer.hasSpace()).isTrue();
    assertThat(takeEvents(9000)).containsExactly(selectRecords(page, 9, 12));
  }

  @Test
  void eventsOfACancelledPollStayInOrder() {
    LogPage page = createPage(1, 1);
    buffer.addEvent(new SlotAssigned(SLOT, 1));
    buffer.addEvent(page);

    buffer.deliverEvents(Long.MAX_VALUE, events -> addEventAndRefuse(new SlotProgress(SLOT, 1)));

    assertThat(takeEvents(Long.MAX_VALUE))
        .containsExactly(new SlotAssigned(SLOT, 1), page, new SlotProgress(SLOT, 1));
  }

  @Test
  void revocationDuringACancelledPollDiscardsItsPages() {
    buffer.addEvent(new SlotAssigned(SLOT, 1));
    buffer.addEvent(createPage(1, 1));

    buffer.deliverEvents(Long.MAX_VALUE, events -> addEventAndRefuse(new SlotRevoked(SLOT, 1)));

    assertThat(takeEvents(Long.MAX_VALUE))
        .containsExactly(new SlotAssigned(SLOT, 1), new SlotRevoked(SLOT, 1));
  }

  private boolean addEventAndRefuse(ConsumerEvent event) {
    buffer.addEvent(event);
    return false;
  }

  private List<ConsumerEvent> takeEvents(long maxBytes) {
    List<ConsumerEvent> events = new ArrayList<>();
    buffer.deliverEvents(maxBytes, events::addAll);
    return events;
  }

  /** Each record has 1,000 bytes. */
  private static LogPage createPage(int batchCount, int batchSize) {
    return new LogPage(
        "log",
        IntStream.range(0, batchCount * batchSize)
            .mapToObj(
                index -> new LogRecord(index, 1, new byte[1000], 0, index % batchSize, batchSize))
            .toList());
  }

  private static LogPage selectRecords(LogPage page, int startIndex, int endIndex) {
    return new LogPage(page.logName(), page.records().subList(startIndex, endIndex));
  }
}
