package io.puffinwal.simulation.fault;

import io.puffinwal.simulation.runtime.NetworkProfile;

/** The faults that a seed can enable. {@link NetworkProfile} has those of single frames. */
public enum Fault {
  NODE_CRASH(Scope.NODE),
  NODE_POWER_LOSS(Scope.NODE),
  NODE_SHUTDOWN(Scope.NODE),
  NODE_PAUSE(Scope.NODE),
  /** The process gets a fraction of a core, so that its work queues. */
  NODE_CPU_STARVATION(Scope.NODE),
  NODE_CLOCK_STEP(Scope.NODE),
  ZONE_POWER_LOSS(Scope.NODE),
  CLUSTER_POWER_LOSS(Scope.NODE),
  SWAPPED_ADDRESSES(Scope.NODE),
  SLOW_DISK(Scope.NODE),
  FAILED_WRITE(Scope.NODE),
  /** Some reads fail for a while. No data is damaged. */
  TRANSIENT_READ_ERRORS(Scope.NODE),
  /** The same, while the node restarts and replays its journal. */
  READ_ERRORS_IN_RECOVERY(Scope.NODE),
  ADDED_NODE(Scope.NODE),
  DRAINED_NODE(Scope.NODE),
  MOVED_VOTER(Scope.NODE),
  /**
   * A move that some nodes and the clients learn about late, so that old members keep answering.
   */
  HIDDEN_VOTER_MOVE(Scope.NODE),
  /** A consumer registers and owners truncate while one node receives no cluster state. */
  HIDDEN_REGISTRATION(Scope.NODE),
  FALSE_SLOW_CONDITION(Scope.NODE),
  EARLY_TOMBSTONE_GENERATION(Scope.NODE),
  NODE_ISOLATION(Scope.NODE),
  ZONE_PARTITION(Scope.NODE),
  LINK_PARTITION(Scope.NODE),
  CONNECTION_RESET(Scope.NODE),
  /**
   * The certificate of a node or client is renewed, and the previous one expires within seconds.
   */
  CERTIFICATE_RENEWAL(Scope.NODE),
  DROPPED_MESSAGE_TYPE(Scope.NODE),
  DELAYED_MESSAGE_TYPE(Scope.NODE),
  /**
   * Commit notices and relays of metadata logs are lost, and their entries arrive after a node may
   * have begun to recover the log.
   */
  DELAYED_METADATA_ENTRIES(Scope.NODE),
  METADATA_OUTAGE(Scope.NODE),
  /** A drain, an undrain, a removal or another command that states nothing about disks. */
  OPERATOR_COMMAND(Scope.NODE),
  /** The operator does not wait for the missing nodes. No data is lost later in that round. */
  TRUSTED_DISKS(Scope.NODE),
  CLIENT_CRASH(Scope.CLIENT),
  CLIENT_CLOSE(Scope.CLIENT),
  CLIENT_PAUSE(Scope.CLIENT),
  CLIENT_CPU_STARVATION(Scope.CLIENT),
  CLIENT_CLOCK_STEP(Scope.CLIENT),
  CLIENT_PARTITION(Scope.CLIENT),
  /** A client cannot reach a minority of zones, nor a further node to which it appends. */
  CLIENT_VOTER_PARTITION(Scope.CLIENT),
  THROWING_CALLBACK(Scope.CLIENT),
  THROWING_SUBSCRIBER(Scope.CLIENT),
  /** An append callback that appends, truncates or closes its writer. */
  REENTRANT_CALLBACK(Scope.CLIENT),
  /** The application cancels futures that a writer has returned. */
  CANCELLED_FUTURE(Scope.CLIENT),
  BIT_FLIP(Scope.DATA),
  /**
   * A range of a file is overwritten with zeros or with another range, as by a misdirected write.
   */
  OVERWRITTEN_BLOCKS(Scope.DATA),
  /** A block has its previous content again, although its write was reported as durable. */
  LOST_WRITE(Scope.DATA),
  /** A power loss, and a bit flip in the last journal write, which then resembles a torn write. */
  DAMAGED_LAST_BATCH(Scope.DATA),
  /** Some files of a stopped node are restored from a backup, and the others are kept. */
  PARTIAL_RESTORE(Scope.DATA),
  /** A range of a file is unreadable until it is written again. */
  BAD_SECTORS(Scope.DATA),
  /** Files of a stopped node are deleted or truncated. */
  MISSING_FILES(Scope.DATA),
  /** Files of a running node are deleted, truncated or replaced by copies. */
  UNLINKED_FILES(Scope.DATA),
  EMPTY_DISK(Scope.DATA),
  /** The node runs on an empty, formatted directory, and later on its previous one again. */
  UNMOUNTED_DISK(Scope.DATA),
  /** Restores a snapshot of any age, which may belong to a history that was itself rolled back. */
  ROLLED_BACK_DISK(Scope.DATA),
  /**
   * Some zones are cut off, and a zone is rolled back to a snapshot from that period. Then they
   * return, and the zones that have its lost writes are cut off.
   */
  ROLLED_BACK_ZONE(Scope.DATA),
  /** A second machine starts from a snapshot of a node's disk while the node runs. */
  CLONED_MACHINE(Scope.DATA),
  REPLACED_MACHINE(Scope.DATA),
  DESTROYED_NODE(Scope.DATA),
  LOST_METADATA(Scope.METADATA),
  /** Restores a backup of the metadata store of any age. */
  RESTORED_METADATA(Scope.METADATA),
  /** {@link #ROLLED_BACK_ZONE}, where the zone's ZooKeeper server then forms a stale quorum. */
  ROLLED_BACK_ZONE_AND_METADATA(Scope.METADATA),
  /**
   * The members of one partition complete joins while the other nodes are down. Then the store is
   * restored, and the other nodes complete joins while those members are down.
   */
  FORKED_METADATA(Scope.METADATA),
  /** A restore undoes a join that at most one node has read. Its state returns later. */
  UNDONE_JOIN(Scope.METADATA),
  /** The first round of the seed is an {@link OutageSequence}. */
  OUTAGE_SEQUENCE(Scope.ROUND);

  /** What a fault affects. */
  enum Scope {
    /** The availability of nodes or of the metadata store, in any number of zones. */
    NODE,
    CLIENT,
    /** Durable data, in a minority of zones. */
    DATA,
    /** The content of the metadata store. */
    METADATA,
    /** The fault replaces all others for one round. */
    ROUND
  }

  final Scope scope;

  Fault(Scope scope) {
    this.scope = scope;
  }
}
