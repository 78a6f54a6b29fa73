package io.puffinwal.ownership;

import io.puffinwal.client.ConsumerEvent;
import io.puffinwal.client.SlotAssigned;
import io.puffinwal.client.SlotRevoked;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The assignments of a consumer group as its application sees them. Each lasts from the poll with
 * its {@link SlotAssigned} until the start of the poll after its {@link SlotRevoked}, so all pages
 * of a slot that the application has at one time belong to one assignment. Not thread-safe.
 */
final class PolledAssignments {
  private final Set<SlotAssigned> assignments = new HashSet<>();
  private final BitSet restartedSlots = new BitSet();

  /** Applies the {@code events} of a poll, when the next one starts. */
  void applyEvents(List<ConsumerEvent> events) {
    for (ConsumerEvent event : events) {
      if (event instanceof SlotAssigned assignment) {
        assignments.add(assignment);
      } else if (event instanceof SlotRevoked revocation) {
        assignments.remove(new SlotAssigned(revocation.slot(), revocation.token()));
        restartedSlots.clear(revocation.slot());
      }
    }
  }

  /** Does nothing if {@code assignment} has ended. {@code lastEvents} are not applied yet. */
  void markRestarted(SlotAssigned assignment, List<ConsumerEvent> lastEvents) {
    if (assignments.contains(assignment) || lastEvents.contains(assignment)) {
      restartedSlots.set(assignment.slot());
    }
  }

  /** Omits the events of restarted assignments, whose commit would pass the lost records. */
  List<? extends ConsumerEvent> selectCommittable(List<? extends ConsumerEvent> events) {
    return restartedSlots.isEmpty()
        ? events
        : events.stream().filter(event -> !restartedSlots.get(event.getSlot())).toList();
  }
}
