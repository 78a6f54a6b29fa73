package io.puffinwal.storage;

/** Selects the index nodes that {@link LogStore#measureRecords} loads. */
public enum MeasurementPrecision {
  /** Loads all nodes of the range: about one disk request per 8 chunks outside memory. */
  EXACT,

  /**
   * Loads only the nodes and chunks at the two ends of the range, and counts the subtrees between
   * them at their stored mean record sizes. Each index level rounds that mean up to a whole byte.
   */
  ROUNDED
}
