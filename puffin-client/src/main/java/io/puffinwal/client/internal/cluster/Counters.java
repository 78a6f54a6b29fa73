package io.puffinwal.client.internal.cluster;

import io.puffinwal.client.ClientMetrics;
import java.util.concurrent.atomic.AtomicLongArray;

/** The values of {@link ClientMetrics} for one event loop. Any thread may read them. */
public final class Counters {
  /** One field of {@link ClientMetrics}. */
  public enum Name {
    COMMITTED_APPENDS,
    COMMITTED_PAYLOAD_BYTES,
    REJECTED_APPENDS,
    UNKNOWN_APPENDS,
    RETRANSMISSIONS,
    OPENED_WRITERS,
    FENCED_WRITERS,
    ROLLS,
    READ_RECORDS,
    CHECKSUM_FAILURES,
    ACTIVE_WRITERS
  }

  private final AtomicLongArray values = new AtomicLongArray(Name.values().length);
  private final AppendTimings appendTimings = new AppendTimings();

  public AppendTimings getAppendTimings() {
    return appendTimings;
  }

  /** Adds {@code delta}. Only the event loop may call this. */
  @SuppressWarnings("EnumOrdinal")
  public void add(Name name, long delta) {
    values.setRelease(name.ordinal(), values.getPlain(name.ordinal()) + delta);
  }

  @SuppressWarnings("EnumOrdinal")
  public long get(Name name) {
    return values.get(name.ordinal());
  }
}
