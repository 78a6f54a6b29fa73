package io.puffinwal.client.internal.reader;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.message.Read;
import io.puffinwal.runtime.AsyncSemaphore;
import io.puffinwal.runtime.AsyncSemaphore.Requester;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the expected bytes of the page reads that one event loop has in flight, and records what
 * the nodes deliver. Running streams are served round-robin. See journal/read-scheduling.md. Not
 * thread-safe.
 */
final class PageScheduler {
  /** A replay's first query counts as this many bytes, so 32 of them run at once. */
  static final int QUERY_WEIGHT = 256 << 10;

  private final ClusterView cluster;
  private final AsyncSemaphore inFlightBytes;
  private final Map<String, Long> deliveryTickByNodeId = new HashMap<>();
  private Requester arrivalRequester;
  private long arrivalTick;
  private long meanRecordBytes = 1 << 10;

  PageScheduler(ClusterView cluster) {
    this.cluster = cluster;
    // One scheduling group gets half of a semaphore's capacity.
    inFlightBytes = new AsyncSemaphore(cluster.getLoop(), 2L * Read.WINDOW_BYTES);
    arrivalRequester = inFlightBytes.createRequester();
  }

  AsyncSemaphore getInFlightBytes() {
    return inFlightBytes;
  }

  /**
   * Returns the requester for the first step of a read. Reads that start within one tick share it,
   * so a burst of thousands counts as one stream, for running streams and later arrivals alike.
   */
  Requester getArrivalRequester() {
    if (arrivalTick != cluster.getTick()) {
      arrivalTick = cluster.getTick();
      arrivalRequester = inFlightBytes.createRequester();
    }
    return arrivalRequester;
  }

  /** Returns the weight of a page. {@code recordBytes} is 0 if the log's record size is unknown. */
  long estimateWeight(long recordCount, long recordBytes, int maxBytes) {
    long sizeBytes = recordBytes == 0 ? meanRecordBytes : recordBytes;
    return Read.OVERHEAD_BYTES
        + sizeBytes * Math.max(1, Math.min(recordCount, maxBytes / sizeBytes));
  }

  void recordDelivery(String nodeId, RecordBatch records) {
    deliveryTickByNodeId.put(nodeId, cluster.getTick());
    meanRecordBytes += (records.getSizeBytes() / records.count() - meanRecordBytes) / 8;
    cluster.getReadWindow().recordPage(records.getSizeBytes());
    applyWindow();
  }

  /** Applies the current window, and returns the greatest size for a new page. */
  int applyWindow() {
    int windowBytes = cluster.getReadWindow().getWindowBytes(cluster.getLoop().getNanoTime());
    inFlightBytes.setGroupLimit(windowBytes);
    return windowBytes / 4;
  }

  /** Returns true if {@code nodeId} has delivered any page within the last {@code tickCount}. */
  boolean hasDeliveredWithin(String nodeId, int tickCount) {
    Long deliveryTick = deliveryTickByNodeId.get(nodeId);
    return deliveryTick != null && cluster.getTick() - deliveryTick <= tickCount;
  }
}
