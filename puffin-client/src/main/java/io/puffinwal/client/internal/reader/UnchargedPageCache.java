package io.puffinwal.client.internal.reader;

import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Bounds the pages that the prefetchers of one event loop keep for iterators without a {@link
 * PageCharge}. It evicts the least recently used page, so an idle iterator cannot occupy an entry
 * that another one needs. Not thread-safe.
 */
final class UnchargedPageCache {
  private static final int MAX_PAGE_COUNT = 4;

  /** Each has one such page. The least recently used is first. */
  private final Set<PagePrefetcher> owners = new LinkedHashSet<>();

  void addPage(PagePrefetcher owner) {
    owners.add(owner);
    if (owners.size() > MAX_PAGE_COUNT) {
      owners.iterator().next().evictUnchargedPage();
    }
  }

  void removePage(PagePrefetcher owner) {
    owners.remove(owner);
  }
}
