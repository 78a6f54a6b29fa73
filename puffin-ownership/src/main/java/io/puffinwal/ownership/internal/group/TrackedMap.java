package io.puffinwal.ownership.internal.group;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** A sorted map that records which keys have changed. Any thread may read it. */
final class TrackedMap<K extends Comparable<K>, V> {
  private final NavigableMap<K, V> values = new ConcurrentSkipListMap<>();
  private final Set<K> changedKeys = new TreeSet<>();

  /** Returns a read-only view, which may be iterated during changes. */
  NavigableMap<K, V> getView() {
    return Collections.unmodifiableNavigableMap(values);
  }

  @Nullable V get(K key) {
    return values.get(key);
  }

  /** Removes {@code key} if {@code value} is null. */
  void put(K key, @Nullable V value) {
    if (!Objects.equals(value, value == null ? values.remove(key) : values.put(key, value))) {
      changedKeys.add(key);
    }
  }

  /** If {@code isComplete}, also removes every key that {@code entries} lacks. */
  void applyChanges(List<Map.Entry<K, V>> entries, List<K> removedKeys, boolean isComplete) {
    Set<K> obsoleteKeys = new HashSet<>(isComplete ? values.keySet() : removedKeys);
    for (Map.Entry<K, V> entry : entries) {
      put(entry.getKey(), entry.getValue());
      obsoleteKeys.remove(entry.getKey());
    }
    obsoleteKeys.forEach(key -> put(key, null));
  }

  boolean hasChanges() {
    return !changedKeys.isEmpty();
  }

  /** Returns the keys that have changed since the previous call. */
  List<K> drainChangedKeys() {
    List<K> keys = List.copyOf(changedKeys);
    changedKeys.clear();
    return keys;
  }

  /** Returns the entries of those {@code keys} that are present. */
  List<Map.Entry<K, V>> listEntries(Iterable<K> keys) {
    List<Map.Entry<K, V>> entries = new ArrayList<>();
    for (K key : keys) {
      V value = values.get(key);
      if (value != null) {
        entries.add(Map.entry(key, value));
      }
    }
    return entries;
  }

  List<K> listAbsentKeys(List<K> keys) {
    return keys.stream().filter(key -> !values.containsKey(key)).toList();
  }
}
