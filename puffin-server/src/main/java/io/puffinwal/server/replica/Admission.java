package io.puffinwal.server.replica;

import io.puffinwal.protocol.message.AppendResponse;
import io.puffinwal.protocol.message.ExceededQuota;
import org.jspecify.annotations.Nullable;

/** A decision of the {@link AdmissionPolicy}. */
public sealed interface Admission {
  /** The limit that a write exceeds. */
  enum Resource {
    /** The space for records. */
    DISK,
    /** The file system's space, of which the rest is for state changes and checkpoints. */
    VOLUME,
    /** The heap for replicas. */
    HEAP,
    /** The retained bytes of one log. */
    LOG_LIMIT,
    /** The space or the rate of the log's quota. */
    QUOTA,
    /** R7: every quorum includes a full peer. */
    QUORUM
  }

  /**
   * Why live records are refused.
   *
   * @param limitBytes the limit on the log's retained bytes, here or on a full peer, or 0
   * @param quota the exceeded quota, here or on a full peer
   */
  record Cause(Resource resource, long limitBytes, @Nullable ExceededQuota quota) {
    static final Cause DISK = new Cause(Resource.DISK, 0, null);
    static final Cause VOLUME = new Cause(Resource.VOLUME, 0, null);
    static final Cause HEAP = new Cause(Resource.HEAP, 0, null);

    public static Cause ofFullPeer(AppendResponse response) {
      return new Cause(Resource.QUORUM, response.exceededLimitBytes(), response.exceededQuota());
    }

    /** Returns the value of {@link AppendResponse#isFull}. */
    boolean isFull() {
      return resource != Resource.QUORUM && resource != Resource.VOLUME;
    }

    /** Returns true if this names a limit of the configuration, which the writer should learn. */
    public boolean isConfigured() {
      return limitBytes != 0 || quota != null;
    }
  }

  /** The write is within all limits. */
  enum Accept implements Admission {
    INSTANCE
  }

  /** The write is stored although this node refuses the segment's live records. */
  record UseReserve(Cause cause) implements Admission {}

  /** The write is not stored. To the protocol that is a full node or a lost request. */
  record Refuse(Cause cause) implements Admission {}

  default boolean isRefused() {
    return this instanceof Refuse;
  }

  /** Returns the limit that the write exceeds, or null. */
  default @Nullable Cause findCause() {
    return switch (this) {
      case Accept _ -> null;
      case UseReserve(Cause cause) -> cause;
      case Refuse(Cause cause) -> cause;
    };
  }
}
