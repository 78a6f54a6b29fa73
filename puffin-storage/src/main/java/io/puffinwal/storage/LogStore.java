package io.puffinwal.storage;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;

/**
 * The durable state and records of one node. Used only on the node's event loop, where all
 * callbacks run too. Writes are visible at once and become durable in order: after a crash the
 * store holds a prefix of them that includes all up to {@link #getDurableOffset}.
 */
public interface LogStore {
  /** Receives the store's events, never during a call to the store. */
  interface Listener {
    /** Reports that {@link #getDurableOffset} has advanced. */
    void handleDurable();

    /**
     * Reports that the stored records of {@code log} changed without a write: some failed their
     * checksum, became unreadable, or are readable again.
     */
    void handleDamagedRecords(StoredLog log);

    /**
     * Reports a failed write or fsync, or a removed file. Nothing becomes durable any more; the
     * node must stop.
     */
    void handleFailure(Throwable cause);
  }

  void setListener(Listener listener);

  /** Returns the cluster that the data directory was formatted for. */
  UUID getClusterId();

  /** Returns the node that the data directory was formatted for. */
  String getNodeId();

  /**
   * Returns true if damage found while opening may have destroyed a durable state change (R20). A
   * log may then be absent or have an outdated state; only its records can be trusted. The caller
   * must record the loss elsewhere before it calls {@link #beginIncarnation} or {@link
   * #writeNodeMetadata}, because opening again may then return false.
   */
  boolean hasLostState();

  DiskMark getDurableMark();

  /**
   * Returns the value of the last {@link #writeNodeMetadata}, durable or not, which the caller must
   * not modify. It is empty if there was none, and may be empty if {@link #hasLostState}.
   */
  byte[] getNodeMetadata();

  /**
   * Atomically replaces the opaque node metadata, independently of the order of other writes. Also
   * allowed before {@link #beginIncarnation} and while the store is full.
   *
   * @param onDurable runs, in the order of the calls, once this value or a later one is durable
   */
  void writeNodeMetadata(byte[] value, Runnable onDurable);

  /**
   * Starts writing under {@code incarnation}. Only the node metadata can change before this call.
   */
  void beginIncarnation(long incarnation);

  /** Returns a snapshot of all logs, in a deterministic order. */
  List<StoredLog> listLogs();

  /** Returns a new log in the empty state; it is durable with its first write. */
  StoredLog createLog(QuorumLogId id);

  /**
   * Atomically replaces the state of {@code log} and stores a copy of {@code records}, which may be
   * empty, may fill any gap and may repeat stored records with identical bytes. Records outside
   * [state.trimIndex, state.position.end) are discarded, all of them for a tombstone. A metadata
   * log has no records here; its entry is part of its state.
   */
  void write(StoredLog log, ReplicaState state, RecordBatch records);

  /** Replaces the state with one that differs only in its commit position. Writes nothing. */
  void updateCommit(StoredLog log, ReplicaState state);

  /** Returns the live path, which may be used after {@link #beginIncarnation}. */
  LiveLogs getLiveLogs();

  /** While {@code isSuspended}, the live path treats {@code log} as not open. Writes nothing. */
  void setLivePathSuspended(StoredLog log, boolean isSuspended);

  /** Returns the loop's time at which the last finished group commit started its write. */
  long getLastCommitStartNanos();

  /** Forgets {@code log} and its records. Its id may be created again. */
  void removeLog(StoredLog log);

  /**
   * Reads consecutive, verified records of [startIndexInclusive, endIndexExclusive): at least one,
   * and more while they fit in {@code maxBytes} and need at most a few hundred disk requests. The
   * batch is empty if the first is not stored. Callers bound the number of outstanding reads.
   *
   * @param scope if it closes before the read has started, the batch is empty
   * @param callback runs exactly once, possibly during this call. It must retain the batch's data
   *     to use it later, and may then release it on any thread.
   */
  void readRecords(
      StoredLog log,
      long startIndexInclusive,
      long endIndexExclusive,
      int maxBytes,
      SchedulingGroup group,
      RequestScope scope,
      Consumer<RecordBatch> callback);

  /**
   * Like {@link #readRecords}, for a caller that has memory for {@code reservedBytes}, which is at
   * least {@code maxBytes}. If the first record is larger, nothing is read, and {@code onShortfall}
   * runs with that record's size instead of {@code callback}.
   */
  void readReservedRecords(
      StoredLog log,
      long startIndexInclusive,
      long endIndexExclusive,
      int maxBytes,
      int reservedBytes,
      SchedulingGroup group,
      RequestScope scope,
      Consumer<RecordBatch> callback,
      IntConsumer onShortfall);

  /** Returns the cost of {@link #readRecords} with these arguments. Reads no disk. */
  ReadCost estimateRead(
      StoredLog log, long startIndexInclusive, long endIndexExclusive, int maxBytes);

  /**
   * Measures the encoded size, with record headers, of the stored records in [startIndexInclusive,
   * endIndexExclusive). Records that are missing, that the measurement finds damaged or unreadable,
   * or that are discarded meanwhile may be left out. Callers bound the outstanding measurements.
   *
   * @param callback runs exactly once, never during this call, unless the store stops first
   */
  void measureRecords(
      StoredLog log,
      long startIndexInclusive,
      long endIndexExclusive,
      MeasurementPrecision precision,
      LongConsumer callback);

  /** Returns the journal offset after the last write. It grows by about the bytes written. */
  long getWriteOffset();

  /** Returns the journal offset up to which writes are durable. */
  long getDurableOffset();

  /**
   * Returns true if new live records and repair must be refused. The reserve still admits state
   * changes and recovered tails.
   */
  boolean isFull();

  /**
   * Returns true if the store is full or about to be, but only because much garbage has not been
   * reclaimed yet.
   */
  boolean isAwaitingReclamation();

  /** Returns true if new logs must be refused too, because every checkpoint holds their state. */
  boolean isReserveExhausted();

  /**
   * Returns true if recovered and relayed records must be refused: the rest of the volume is for
   * state changes and checkpoints. The configured capacity never refuses them, because a log whose
   * tail cannot be recovered cannot be truncated either.
   */
  boolean isVolumeExhausted();

  /** Returns true if the volume is not exhausted, and a tail of {@code sizeBytes} fits. */
  boolean hasSpaceForTail(long sizeBytes);

  /** Returns true if a tail of {@code sizeBytes} leaves the volume space for that of a takeover. */
  boolean hasSpaceForDeferrableTail(long sizeBytes);

  /** Writes an empty batch, so that the statistics show the latency of an otherwise idle disk. */
  void probeDisk();

  /**
   * While {@code isPaused} is true, compaction starts no write. The journal may need the space that
   * it frees, so the caller must limit the pause.
   */
  void setBackgroundWritesPaused(boolean isPaused);

  /** Returns true if the caller's own background writes, such as repair, must wait too. */
  boolean areBackgroundWritesPaused();

  /** Returns true while the disk has a write of compaction in progress. */
  boolean isWritingArchive();

  /**
   * Makes one durable write and checks all files now. {@code onVerified} runs after any damage that
   * this finds has been reported, and never if the store fails.
   */
  void verifyDisk(Runnable onVerified);

  /** Returns true while changed files are being verified, for which {@link #verifyDisk} waits. */
  boolean isVerifyingFiles();

  StoreStatistics getStatistics();
}
