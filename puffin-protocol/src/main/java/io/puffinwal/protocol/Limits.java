package io.puffinwal.protocol;

/** Fixed limits of the wire and disk formats. */
public final class Limits {
  /** Maximum payload of one record. */
  public static final int MAX_RECORD_BYTES = 2 << 20;

  /** Maximum number of records in one atomic batch. */
  public static final int MAX_BATCH_RECORD_COUNT = 1000;

  /** Maximum sum of the payloads of one atomic batch, which must fit in an uncommitted tail. */
  public static final int MAX_BATCH_BYTES = 2 << 20;

  /** Maximum length of a log name in UTF-8. */
  public static final int MAX_NAME_BYTES = 255;

  /**
   * Maximum encoded size of one log's sent but uncommitted records. An uncommitted tail therefore
   * fits in one frame, and recovery transfers it atomically.
   */
  public static final int MAX_TAIL_BYTES = 4 << 20;

  /** Maximum size of one frame, header included. */
  public static final int MAX_FRAME_BYTES = 8 << 20;

  /** Maximum number of records in one quorum log; sums of indexes cannot overflow. */
  public static final long MAX_RECORD_COUNT = 1L << 60;

  /** Maximum number of partitions; keeps the cluster state within one ZooKeeper request. */
  public static final int MAX_PARTITION_COUNT = 4096;

  /** Maximum number of registered nodes; keeps the cluster state within one ZooKeeper request. */
  public static final int MAX_NODE_COUNT = 1024;

  /** Maximum number of zones. */
  public static final int MAX_ZONE_COUNT = 7;

  /** A node answers a read with at most this many bytes, or with one larger record. */
  public static final int MAX_READ_BYTES = 1 << 20;

  private Limits() {}
}
