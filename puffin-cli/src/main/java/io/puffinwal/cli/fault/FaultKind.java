package io.puffinwal.cli.fault;

/** The faults of {@code verify faults}. A round has at most one fault of each {@link Category}. */
enum FaultKind {
  FILL_DISKS(Category.CLIENT),
  STALL_READS(Category.CLIENT),
  LEAK_CONNECTIONS(Category.CLIENT),
  WIPE_NODE(Category.DISK),
  WIPE_ZONE(Category.DISK),
  ROLL_BACK_NODE(Category.DISK),
  CORRUPT_NODE(Category.DISK),
  ROLL_BACK_ZONE(Category.DISK),
  CORRUPT_LAST_BATCH(Category.DISK),
  FAIL_READS(Category.DISK),
  FAIL_READS_AT_START(Category.DISK),
  DELETE_FILES(Category.DISK),
  UNLINK_FILES(Category.DISK),
  CLONE_NODE(Category.DISK),
  RESTORE_ZOOKEEPER(Category.DISK),
  WIPE_ZOOKEEPER(Category.DISK),
  KILL_NODE(Category.PROCESS),
  KILL_ZONE(Category.PROCESS),
  KILL_CLUSTER(Category.PROCESS),
  STOP_NODE(Category.PROCESS),
  PAUSE_NODE(Category.PROCESS),
  PAUSE_ZONE(Category.PROCESS),
  PAUSE_MAJORITY(Category.PROCESS),
  ISOLATE_ZONE(Category.NETWORK),
  ISOLATE_ALL_ZONES(Category.NETWORK),
  BLOCK_ZONE_PAIR(Category.NETWORK),
  BLOCK_ONE_WAY(Category.NETWORK),
  DELAY_ZONE(Category.NETWORK),
  DELAY_LINKS(Category.NETWORK),
  CLOSE_CONNECTIONS(Category.NETWORK),
  KILL_ZOOKEEPER_SERVER(Category.ZOOKEEPER),
  KILL_ZOOKEEPER_ENSEMBLE(Category.ZOOKEEPER),
  KILL_WRITER(Category.WRITER),
  PAUSE_WRITER(Category.WRITER),
  STARVE_NODE(Category.PROCESS),
  BLOCK_WRITER_TO_ZONE(Category.NETWORK),
  RENEW_CERTIFICATES(Category.NETWORK);

  /** What a fault acts on, with the probability that a round includes such a fault. */
  enum Category {
    CLIENT(0.1),
    DISK(0.35),
    PROCESS(0.6),
    NETWORK(0.6),
    ZOOKEEPER(0.15),
    WRITER(0.5);

    final double probability;

    Category(double probability) {
      this.probability = probability;
    }

    /**
     * Returns whether such a fault is injected first, and the cluster is healthy around its round.
     */
    boolean requiresHealthyCluster() {
      return this == CLIENT || this == DISK;
    }
  }

  final Category category;

  FaultKind(Category category) {
    this.category = category;
  }
}
