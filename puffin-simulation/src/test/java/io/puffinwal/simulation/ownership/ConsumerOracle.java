package io.puffinwal.simulation.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.ConsumerEvent;
import io.puffinwal.client.LogChange;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.SlotAssigned;
import io.puffinwal.client.SlotProgress;
import io.puffinwal.client.SlotRevoked;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The invariants of a consumer group. The main one is that it never skips: every page starts at or
 * below the end of what the instances together have processed of its log.
 */
final class ConsumerOracle {
  private final Map<String, Long> acknowledgedEndByLog = new TreeMap<>();
  private final Map<String, Long> processedEndByLog = new TreeMap<>();
  private final Set<SlotAssigned> assignments = new HashSet<>();
  private final ChangeOracle changes;
  private long repeatedRecordCount;

  ConsumerOracle(ChangeOracle changes) {
    this.changes = changes;
  }

  /** The events of one instance. */
  final class Stream {
    private final Map<Integer, SlotAssigned> assignmentBySlot = new TreeMap<>();
    private final Map<Integer, Long> lastTokenBySlot = new HashMap<>();
    private final Map<Integer, Map<String, Long>> nextSequencesBySlot = new HashMap<>();

    private final Map<Integer, ChangeOracle.SlotStream> changesBySlot = new HashMap<>();
    private final boolean hasChanges;

    Stream(boolean hasChanges) {
      this.hasChanges = hasChanges;
    }

    SlotAssigned findAssignment(int slot) {
      return assignmentBySlot.get(slot);
    }

    List<SlotAssigned> listAssignments() {
      return List.copyOf(assignmentBySlot.values());
    }

    void checkEvent(ConsumerEvent event) {
      int slot = event.getSlot();
      assertThat(assignmentBySlot.containsKey(slot))
          .as("whether the slot is assigned before %s", event)
          .isEqualTo(!(event instanceof SlotAssigned));
      switch (event) {
        case SlotAssigned assignment -> {
          assertThat(assignments.add(assignment)).as("first use of %s", event).isTrue();
          assertThat(assignment.token()).isGreaterThan(lastTokenBySlot.getOrDefault(slot, 0L));
          lastTokenBySlot.put(slot, assignment.token());
          assignmentBySlot.put(slot, assignment);
          nextSequencesBySlot.put(slot, new HashMap<>());
          changesBySlot.put(slot, hasChanges ? changes.new SlotStream() : null);
        }
        case SlotRevoked revocation ->
            assertThat(revocation.token()).isEqualTo(assignmentBySlot.remove(slot).token());
        case LogPage page -> {
          if (hasChanges) {
            changesBySlot.get(slot).checkPage(page);
          }
          Long expectedStart =
              nextSequencesBySlot.get(slot).put(page.logName(), page.getEndSequence());
          if (expectedStart != null) {
            assertThat(page.records().getFirst().sequence())
                .as("start of the next page of %s", page.logName())
                .isGreaterThanOrEqualTo(expectedStart);
          }
        }
        case LogChange change -> {
          changesBySlot.get(slot).checkChange(change);
          if (change.kind() == LogChange.Kind.CREATED || change.kind() == LogChange.Kind.DELETED) {
            assertThat(change.nextSequence())
                .as("records that %s passes", change)
                .isLessThanOrEqualTo(getProcessedEnd(change.logName()));
          }
        }
        case SlotProgress progress ->
            changesBySlot.get(slot).checkProgress(progress, ConsumerOracle.this);
      }
    }
  }

  static byte[] createPayload(String logName, long sequence) {
    return ByteBuffer.allocate(100).putInt(logName.hashCode()).putLong(sequence).array();
  }

  Stream createStream(boolean hasChanges) {
    return new Stream(hasChanges);
  }

  void recordAppend(String logName, long sequence) {
    acknowledgedEndByLog.merge(logName, sequence + 1, Math::max);
  }

  void processPage(LogPage page) {
    for (LogRecord record : page.records()) {
      long processedEnd = getProcessedEnd(page.logName());
      assertThat(record.sequence())
          .as("sequence in %s", page.logName())
          .isLessThanOrEqualTo(processedEnd);
      assertThat(record.payload()).isEqualTo(createPayload(page.logName(), record.sequence()));
      repeatedRecordCount += record.sequence() < processedEnd ? 1 : 0;
      processedEndByLog.merge(page.logName(), record.sequence() + 1, Math::max);
    }
  }

  long getProcessedEnd(String logName) {
    return processedEndByLog.getOrDefault(logName, 0L);
  }

  long getRepeatedRecordCount() {
    return repeatedRecordCount;
  }

  int countAssignments() {
    return assignments.size();
  }

  Map<String, Long> copyAcknowledgedEnds() {
    return new TreeMap<>(acknowledgedEndByLog);
  }

  boolean hasProcessed(Map<String, Long> endByLog) {
    return endByLog.entrySet().stream()
        .allMatch(end -> getProcessedEnd(end.getKey()) >= end.getValue());
  }
}
