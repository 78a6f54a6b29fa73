package io.puffinwal.ownership.internal.group;

import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Divides the items of the members' catalogs into units, so that a member lists either all items of
 * a unit or none. With one catalog, the units are the non-empty slots. Otherwise a slot keeps its
 * most widely listed items, and each of its other items is a unit. Immutable.
 */
final class UnitLayout {
  /**
   * The size and the eligible members of a unit.
   *
   * @param catalogIndexes the catalogs that list its items
   */
  record Unit(int itemCount, BitSet catalogIndexes) {}

  private final List<Catalog> catalogs;
  private final List<Long> digests;
  private final Map<Long, Unit> unitByKey = new LinkedHashMap<>();
  private int itemCount;

  /** {@code distinctCatalogs} must be sorted by digest. */
  UnitLayout(Collection<Catalog> distinctCatalogs) {
    catalogs = List.copyOf(distinctCatalogs);
    digests = catalogs.stream().map(Catalog::getDigest).toList();
    for (long slot = 0; slot < ItemKeys.SLOT_COUNT; slot++) {
      addUnits(slot);
    }
  }

  List<Long> getDigests() {
    return digests;
  }

  int getItemCount() {
    return itemCount;
  }

  /** Returns the units that the table must have. It may have further single items. */
  Map<Long, Unit> getRequiredUnits() {
    return Collections.unmodifiableMap(unitByKey);
  }

  /** Returns null if no catalog lists an item of the unit. */
  @Nullable Unit findUnit(long unitKey) {
    Unit unit = unitByKey.get(unitKey);
    if (unit != null || ItemKeys.isSlot(unitKey)) {
      return unit;
    }
    BitSet catalogIndexes = new BitSet();
    IntStream.range(0, catalogs.size())
        .filter(index -> catalogs.get(index).containsKey(unitKey))
        .forEach(catalogIndexes::set);
    return catalogIndexes.isEmpty() ? null : new Unit(1, catalogIndexes);
  }

  private void addUnits(long slot) {
    Map<Long, BitSet> catalogIndexesByItem = new LinkedHashMap<>();
    for (int catalogIndex = 0; catalogIndex < catalogs.size(); catalogIndex++) {
      Catalog catalog = catalogs.get(catalogIndex);
      int endIndex = catalog.findEndIndex(slot);
      for (int index = catalog.findStartIndex(slot); index < endIndex; index++) {
        catalogIndexesByItem
            .computeIfAbsent(catalog.getKey(index), key -> new BitSet())
            .set(catalogIndex);
      }
    }
    if (catalogIndexesByItem.isEmpty()) {
      return;
    }
    itemCount += catalogIndexesByItem.size();
    BitSet slotIndexes =
        Collections.max(
            catalogIndexesByItem.values(), Comparator.comparingInt(BitSet::cardinality));
    int slotItemCount = 0;
    for (Map.Entry<Long, BitSet> item : catalogIndexesByItem.entrySet()) {
      if (item.getValue().equals(slotIndexes)) {
        slotItemCount++;
      } else {
        unitByKey.put(item.getKey(), new Unit(1, item.getValue()));
      }
    }
    unitByKey.put(slot, new Unit(slotItemCount, slotIndexes));
  }
}
