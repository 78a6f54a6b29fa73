package io.puffinwal.simulation.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.EventConsumer;
import io.puffinwal.client.LogChange;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.SlotProgress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * Compares the changes and the progress that a consumer reports with what the writers have done.
 */
final class ChangeOracle {
  /** A state of a log that an operation has acknowledged at {@code timeMillis}. */
  private record State(
      long timeMillis, long epoch, long truncationPoint, long endSequence, boolean isDeleted) {}

  private final LongSupplier trueTimeMillis;
  private final Map<String, List<State>> statesByLog = new TreeMap<>();
  private final Map<String, List<State>> requestsByLog = new TreeMap<>();
  private final Map<Integer, Long> progressBySlot = new HashMap<>();

  /** The events of one assignment of a slot. */
  final class SlotStream {
    private final Map<String, LogChange> lastChangeByLog = new HashMap<>();
    private final Map<String, Long> nextSequenceByLog = new HashMap<>();

    void checkPage(LogPage page) {
      LogChange last = lastChangeByLog.get(page.logName());
      assertThat(last).as("change before %s", page).isNotNull();
      assertThat(last.kind()).as("change before %s", page).isNotEqualTo(LogChange.Kind.DELETED);
      for (State state : statesByLog.getOrDefault(page.logName(), List.of())) {
        if (state.isDeleted && state.epoch < page.records().getLast().epoch()) {
          assertThat(last.epoch())
              .as("epoch of the creation before %s", page)
              .isGreaterThan(state.epoch);
        }
      }
      nextSequenceByLog.put(page.logName(), page.getEndSequence());
    }

    void checkChange(LogChange change) {
      // The estimate and its error bound can each exceed the true time by a slow comparison.
      assertThat(change.timeMillis())
          .as("time of %s", change)
          .isLessThanOrEqualTo(trueTimeMillis.getAsLong() + 25_000);
      LogChange last = lastChangeByLog.put(change.logName(), change);
      boolean exists = last != null && last.kind() != LogChange.Kind.DELETED;
      switch (change.kind()) {
        case CREATED -> assertThat(exists).as("existence before %s", change).isFalse();
        case OPENED -> {
          assertThat(exists).as("existence before %s", change).isTrue();
          assertThat(change.epoch()).isGreaterThan(last.epoch());
        }
        case TRUNCATED -> {
          assertThat(exists).as("existence before %s", change).isTrue();
          assertThat(change.truncationPoint()).isGreaterThan(last.truncationPoint());
        }
        case DELETED ->
            assertThat(listRequestsUntil(change))
                .as("requests before %s", change)
                .anyMatch(
                    request -> request.isDeleted && request.endSequence == change.nextSequence());
      }
      if (change.truncationPoint() > 0) {
        assertThat(listRequestsUntil(change))
            .as("requests before %s", change)
            .anyMatch(request -> request.truncationPoint >= change.truncationPoint());
      }
      assertThat(change.truncationPoint()).isLessThanOrEqualTo(change.nextSequence());
      if (exists) {
        assertThat(change.nextSequence())
            .as("next sequence of %s", change)
            .isGreaterThanOrEqualTo(nextSequenceByLog.get(change.logName()));
      }
      nextSequenceByLog.put(change.logName(), change.nextSequence());
    }

    /** Another instance may have committed records, which {@code consumers} has then seen. */
    void checkProgress(SlotProgress progress, ConsumerOracle consumers) {
      assertThat(progress.timeMillis()).isLessThanOrEqualTo(trueTimeMillis.getAsLong());
      progressBySlot.merge(progress.slot(), progress.timeMillis(), Math::max);
      statesByLog.forEach(
          (logName, states) -> {
            if (EventConsumer.computeSlot(logName) == progress.slot()) {
              states.reversed().stream()
                  .filter(state -> state.timeMillis < progress.timeMillis())
                  .findFirst()
                  .ifPresent(state -> checkReached(logName, state, consumers));
            }
          });
    }

    private void checkReached(String logName, State state, ConsumerOracle consumers) {
      LogChange last = lastChangeByLog.get(logName);
      boolean isAbsent = last == null || last.kind() == LogChange.Kind.DELETED;
      boolean mayBeDeleted =
          requestsByLog.getOrDefault(logName, List.of()).stream()
              .anyMatch(request -> request.isDeleted && request.epoch >= state.epoch);
      if (isAbsent && mayBeDeleted && consumers.getProcessedEnd(logName) >= state.endSequence) {
        return;
      }
      assertThat(last).as("change of %s before the progress beyond %s", logName, state).isNotNull();
      assertThat(
              last.epoch() >= state.epoch + (state.isDeleted ? 1 : 0)
                  && last.truncationPoint() >= state.truncationPoint
                  && nextSequenceByLog.get(logName) >= state.endSequence)
          .as(
              "%s and nextSequence=%d before the progress beyond %s",
              last, nextSequenceByLog.get(logName), state)
          .isTrue();
    }

    private List<State> listRequestsUntil(LogChange change) {
      return requestsByLog.getOrDefault(change.logName(), List.of()).stream()
          .filter(request -> request.timeMillis <= change.timeMillis())
          .toList();
    }
  }

  ChangeOracle(LongSupplier trueTimeMillis) {
    this.trueTimeMillis = trueTimeMillis;
  }

  /** Records a truncation or a deletion that may take effect from now on. */
  void recordRequest(String logName, long epoch, long endSequence, boolean isDeletion) {
    requestsByLog
        .computeIfAbsent(logName, _ -> new ArrayList<>())
        .add(new State(trueTimeMillis.getAsLong(), epoch, endSequence, endSequence, isDeletion));
  }

  void recordState(
      String logName, long epoch, long truncationPoint, long endSequence, boolean isDeleted) {
    statesByLog
        .computeIfAbsent(logName, _ -> new ArrayList<>())
        .add(new State(trueTimeMillis.getAsLong(), epoch, truncationPoint, endSequence, isDeleted));
  }

  long getTrueTimeMillis() {
    return trueTimeMillis.getAsLong();
  }

  /** Returns the time that all slots have reached. */
  long getWatermarkMillis() {
    return progressBySlot.size() < EventConsumer.SLOT_COUNT
        ? 0
        : progressBySlot.values().stream().min(Long::compare).orElseThrow();
  }
}
