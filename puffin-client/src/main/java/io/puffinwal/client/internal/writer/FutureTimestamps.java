package io.puffinwal.client.internal.writer;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.Opening;
import java.time.Duration;
import java.time.Instant;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * R28: handles a log that is dated in the far future, by release 0.3.1 or by wrong clocks in a
 * majority of zones.
 */
final class FutureTimestamps {
  private static final Logger LOG = LoggerFactory.getLogger(FutureTimestamps.class);

  /** The cluster's time overtakes a smaller lead soon enough. */
  private static final Duration MAX_LEAD = Duration.ofDays(1);

  private FutureTimestamps() {}

  /**
   * Returns {@code entry} with the bound that later timestamps must reach. Only a deleted log loses
   * a future bound, because a search by time needs the order of all records that a log has.
   */
  static MetadataEntry limitBound(MetadataEntry entry, Opening opening) {
    return entry.isDeleted() && isAhead(entry, opening)
        ? entry.withMaxTimestampMillis(opening.timeMillis())
        : entry;
  }

  /** Logs a warning if the first entry of an epoch has a future bound. */
  static void reportFutureBound(LogName name, MetadataEntry entry) {
    if (isAhead(entry, entry.opening())) {
      LOG.warn(
          "Log has a future timestamp, which all its new records repeat: log={} timestamp={} clusterTime={}. To return to the cluster's time, save the log's state, delete the log and open it again.",
          name,
          Instant.ofEpochMilli(entry.maxTimestampMillis()),
          Instant.ofEpochMilli(entry.opening().timeMillis()));
    }
  }

  private static boolean isAhead(MetadataEntry entry, Opening opening) {
    return entry.maxTimestampMillis() - opening.timeMillis() > MAX_LEAD.toMillis();
  }
}
