package io.puffinwal.ownership.internal.group;

import java.util.Collection;
import java.util.List;
import java.util.TreeMap;

/** The names of the items that a member can own, in the order of their keys. Immutable. */
public final class ItemList {
  private final List<String> names;
  private final Catalog catalog;

  /** Ignores the order of {@code itemNames}, and repeated names. */
  public ItemList(Collection<String> itemNames) {
    TreeMap<Long, String> nameByKey = new TreeMap<>();
    for (String name : itemNames) {
      String previous = nameByKey.put(ItemKeys.computeKey(name), name);
      if (previous != null && !previous.equals(name)) {
        throw new IllegalArgumentException(
            "Two names have the same 63-bit hash; change one: names=%s,%s"
                .formatted(previous, name));
      }
    }
    names = List.copyOf(nameByKey.values());
    catalog = new Catalog(nameByKey.keySet().stream().mapToLong(Long::longValue).toArray());
  }

  String getName(int index) {
    return names.get(index);
  }

  Catalog getCatalog() {
    return catalog;
  }
}
