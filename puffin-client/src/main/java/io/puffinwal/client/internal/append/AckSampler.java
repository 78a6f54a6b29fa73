package io.puffinwal.client.internal.append;

import io.puffinwal.client.internal.cluster.Route;
import io.puffinwal.protocol.Limits;

/**
 * Times one frame at a time for each voter of a stream, from its flush to the voter's answer, even
 * if the other voters have committed it. Not thread-safe.
 */
final class AckSampler {
  private final AppendContext context;
  private final Route route;

  /** The sequence after the timed frame, or 0 if there is none. */
  private final long[] endSequenceByZone = new long[Limits.MAX_ZONE_COUNT];

  private final long[] startNanosByZone = new long[Limits.MAX_ZONE_COUNT];
  private long flushedEndSequence;

  AckSampler(AppendContext context, Route route) {
    this.context = context;
    this.route = route;
  }

  void handleFlush(long endSequence) {
    for (int zoneIndex = 0;
        endSequence > flushedEndSequence && zoneIndex < route.getZoneCount();
        zoneIndex++) {
      if (endSequenceByZone[zoneIndex] == 0) {
        endSequenceByZone[zoneIndex] = endSequence;
        startNanosByZone[zoneIndex] = context.cluster().getLoop().getNanoTime();
      }
    }
    flushedEndSequence = endSequence;
  }

  void handleAck(int zoneIndex, long endSequence) {
    if (endSequenceByZone[zoneIndex] != 0 && endSequence >= endSequenceByZone[zoneIndex]) {
      endSequenceByZone[zoneIndex] = 0;
      reportLatency(zoneIndex, /* isPending= */ false);
    }
  }

  void handleTick() {
    for (int zoneIndex = 0; zoneIndex < route.getZoneCount(); zoneIndex++) {
      if (route.getChannel(zoneIndex) == null) {
        endSequenceByZone[zoneIndex] = 0;
      } else if (endSequenceByZone[zoneIndex] != 0) {
        reportLatency(zoneIndex, /* isPending= */ true);
      }
    }
  }

  private void reportLatency(int zoneIndex, boolean isPending) {
    context
        .placement()
        .recordAckLatency(
            route.getMembership().members().get(zoneIndex).nodeId(),
            context.cluster().getLoop().getNanoTime() - startNanosByZone[zoneIndex],
            isPending);
  }
}
