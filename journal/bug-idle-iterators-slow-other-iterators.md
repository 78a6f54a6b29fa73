# Idle iterators slowed all other iterators

Topic: client. Date: 2027-01-10. Result: With an exhausted read-ahead budget, an iterator takes 2 to 2.5 times as long instead of 8 to 17 times.

- **Found by:** an independent tester of 0.4.1 before its release (a model): find 2 of the memory tests, `idle-iterators-slow-other-iterators`.
- **How it showed:** After 40 idle or unclosed iterators had exhausted the budget, every other iterator read 16 KiB per round trip.
- **Cause:** The [fix of the iterators' memory](read-memory.md) limited the read to what an iterator may hold without a charge.
- **Fix:** The iterator still receives 16 KiB at a time, but the read is as large as all that it has received, up to a whole page. The rest stays in the prefetcher.
  Each reader loop keeps four such pages and evicts the least recently used. An eviction resets the read size, so the evicted bytes do not exceed the received ones.
- **Rejected on paper:** A second budget, or slots that last until a page is consumed. Idle iterators would exhaust those too.
- **Failed attempt:** The first version counted only uncharged bytes. If the budget had space for a small page but not for a large one, the reads never grew.
- **Test:** `UnchargedIteratorTest` counts the reads, the repeated reads and the held records.
- **Script:** exits with 0 in all three variants. The table has the milliseconds of a pass before and after the budget is exhausted, from single runs on a loaded machine.

| Variant | Without the fix | With the fix |
|---|---|---|
| Open iterators | 350, 3,657 | 497, 1,109 |
| `--unclosed` | 500, 3,779 | 597, 1,183 |
| `--remote` | 1,328, 22,651 | 1,078, 2,684 |

The fix costs up to 4 MiB of records per reader loop. An unclosed iterator still keeps its charge, and an iterator without one still has no read-ahead.
More than four such iterators that are active on one loop evict each other's pages, and then read small pages again.
