package io.puffinwal.client.internal.append;

import io.puffinwal.client.internal.cluster.Route;
import io.puffinwal.client.internal.cluster.VoterRoute;
import io.puffinwal.protocol.message.GetTime;
import io.puffinwal.protocol.message.NodeTime;
import io.puffinwal.runtime.rpc.CallChannel;
import java.time.Duration;

/**
 * Detects, during one stall of a stream, that its quorum answers calls but not frames. A recovery
 * (R29) takes several round trips to that quorum, so it would only add delay if a voter is slow or
 * down for every caller. Not thread-safe.
 */
final class QuorumProbe {
  private static final Duration REQUEST_TIMEOUT = Duration.ofMillis(200);

  private final StallTimeout timeout;
  private final Route appendRoute;
  private final VoterRoute<CallChannel> callRoute;

  /**
   * The mask of the zones whose voter has answered its last probe within {@link #REQUEST_TIMEOUT}.
   */
  private int answeringZones;

  private int pendingZones;
  private int quorumTickCount;
  private boolean isReachableOnlyByCalls;

  QuorumProbe(AppendContext context, Route appendRoute) {
    timeout = context.stallTimeout();
    this.appendRoute = appendRoute;
    callRoute = context.cluster().getCallRoute(appendRoute.getPartition());
  }

  /** Call it in each tick of the stall. */
  void handleTick(Frame stalledFrame) {
    if (appendRoute.hasResponsiveQuorum() || !callRoute.hasResponsiveQuorum()) {
      answeringZones = 0;
    } else {
      for (int zoneIndex = 0; zoneIndex < callRoute.getZoneCount(); zoneIndex++) {
        sendProbe(zoneIndex);
      }
    }
    quorumTickCount = callRoute.isQuorum(answeringZones) ? quorumTickCount + 1 : 0;
    isReachableOnlyByCalls =
        quorumTickCount > 0
            && (isReachableOnlyByCalls
                || timeout.checkExpiry(quorumTickCount, stalledFrame.getSizeBytes()));
  }

  boolean isReachableOnlyByCalls() {
    return isReachableOnlyByCalls;
  }

  private void sendProbe(int zoneIndex) {
    int zoneBit = 1 << zoneIndex;
    CallChannel channel = callRoute.getChannel(zoneIndex);
    if (channel == null || !channel.isResponsive()) {
      answeringZones &= ~zoneBit;
    } else if ((pendingZones & zoneBit) == 0) {
      pendingZones |= zoneBit;
      channel.request(
          new GetTime(),
          REQUEST_TIMEOUT,
          response -> {
            pendingZones &= ~zoneBit;
            answeringZones =
                response instanceof NodeTime ? answeringZones | zoneBit : answeringZones & ~zoneBit;
          });
    }
  }
}
