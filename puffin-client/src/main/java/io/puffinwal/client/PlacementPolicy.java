package io.puffinwal.client;

/** How a client chooses the partitions of the segments that it writes. */
public enum PlacementPolicy {
  /**
   * The default. All segments of an I/O thread share one healthy, lightly loaded node per zone, so
   * that network writes stay large at any cluster size. Logs move when a node is slow or full.
   */
  AFFINITY,
  /**
   * The hash of a log's name selects its segment's partition, and the segment never moves. This
   * spreads a single process over all nodes, but with many processes each network write carries
   * about one record. Use it for comparison, or when one I/O thread writes more than one node can
   * store. See journal/writer-affinity.md.
   */
  HASH
}
