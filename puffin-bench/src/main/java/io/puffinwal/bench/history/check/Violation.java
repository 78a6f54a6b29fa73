package io.puffinwal.bench.history.check;

import io.puffinwal.bench.history.HistoryEntry;
import io.puffinwal.bench.history.Rule;

/** A history entry that violates {@code rule}. */
public record Violation(Rule rule, String description, HistoryEntry entry) {
  @Override
  public String toString() {
    return "%s: %s. Entry: %s".formatted(rule, description, entry);
  }
}
