package io.puffinwal.client.internal.clock;

import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.cluster.VoterRoute;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.GetStatus;
import io.puffinwal.protocol.message.GetTime;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.NodeTime;
import io.puffinwal.protocol.message.StatusResponse;
import io.puffinwal.runtime.rpc.NodeChannel;
import io.puffinwal.runtime.rpc.RequestChannel;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * R28: reads the time of one node per zone, until a quorum of zones can confirm the {@link
 * ClusterClock}. Any node serves, so the query ends if any of its targets has a quorum. Not
 * thread-safe.
 */
public final class ClockQuery {
  /**
   * The voters that an open or a writer needs anyway.
   *
   * @param scope fails if those voters refuse this client
   */
  public record Target(Scope scope, QuorumLogId metadataLogId, VoterRoute<?> route) {}

  /** Also bounds the error that a pause or a jump during a request can cause. */
  private static final Duration MAX_ROUND_TRIP = Duration.ofSeconds(10);

  /** A channel disconnects after this much silence, so a slower zone counts as down. */
  private static final Duration MAX_DISAGREEMENT_WAIT = Duration.ofSeconds(5);

  /** A sample loses precision while the query waits for other zones, and is then renewed. */
  private static final long MAX_SAMPLE_AGE_MILLIS = TimeInterval.TOLERANCE_MILLIS / 2;

  private final ClusterView cluster;
  private final ClusterClock clock;
  private final Runnable onConfirmed;
  private final Map<Integer, TimeSample> sampleByZone = new TreeMap<>();
  private final Map<RequestChannel, Integer> pendingZoneByChannel = new LinkedHashMap<>();
  private final long maxDisagreementTicks;
  private long disagreementEndTick = Long.MAX_VALUE;
  private int roundNumber = 1;
  private boolean isFinished;

  ClockQuery(ClusterView cluster, ClusterClock clock, Runnable onConfirmed) {
    this.cluster = cluster;
    this.clock = clock;
    this.onConfirmed = onConfirmed;
    // A wrong clock and a stalled zone must not make an open time out.
    Duration timeoutShare = cluster.getSettings().operationTimeout().dividedBy(3);
    maxDisagreementTicks =
        Collections.min(List.of(MAX_DISAGREEMENT_WAIT, timeoutShare)).dividedBy(NodeChannel.TICK);
  }

  /** Asks the voters of {@code target} in the zones without a recent sample. Runs at every tick. */
  void sendRequests(Target target) {
    evaluateSamples(target.route().getQuorumSize());
    ClockReading now = clock.readLocalClocks();
    RefusalCounter refusals = new RefusalCounter(target);
    for (int zoneIndex = 0; zoneIndex < target.route().getZoneCount() && !isFinished; zoneIndex++) {
      TimeSample sample = sampleByZone.get(zoneIndex);
      RequestChannel channel = target.route().getChannel(zoneIndex);
      if (channel != null
          && (sample == null
              || now.computeMaxElapsedMillis(sample.sendTime()) > MAX_SAMPLE_AGE_MILLIS)
          && pendingZoneByChannel.putIfAbsent(channel, zoneIndex) == null) {
        channel.request(
            createRequest(target),
            MAX_ROUND_TRIP,
            createResponseHandler(channel, zoneIndex, now, refusals));
      }
    }
  }

  /** Ignores all further responses. */
  void finish() {
    isFinished = true;
  }

  /** Nodes of release 0.3.1 state their time only in a status, also for another node's log. */
  private Message createRequest(Target target) {
    return cluster.getState().featureLevel() >= Release.RELEASE_040_FEATURE_LEVEL
        ? new GetTime()
        : new GetStatus(target.metadataLogId(), cluster.getTombstoneGeneration());
  }

  private Consumer<Message> createResponseHandler(
      RequestChannel channel, int zoneIndex, ClockReading sendTime, RefusalCounter refusals) {
    int responseRoundNumber = roundNumber;
    return response -> {
      if (isFinished || responseRoundNumber != roundNumber) {
        return;
      }
      pendingZoneByChannel.remove(channel);
      if (response instanceof NodeTime time) {
        sampleByZone.put(zoneIndex, TimeSample.fromNodeTime(sendTime, time));
      } else if (response instanceof StatusResponse status) {
        sampleByZone.put(zoneIndex, TimeSample.fromStatus(sendTime, status));
      } else if (response instanceof Failure failure) {
        refusals.handleFailure(zoneIndex, failure);
      }
      evaluateSamples(refusals.target.route().getQuorumSize());
    };
  }

  private void evaluateSamples(int quorumSize) {
    ClockReading now = clock.readLocalClocks();
    sampleByZone
        .values()
        .removeIf(
            sample -> now.computeMaxElapsedMillis(sample.sendTime()) > MAX_ROUND_TRIP.toMillis());
    if (isFinished || sampleByZone.size() < quorumSize) {
      return;
    }
    TimeInterval interval = TimeInterval.computeInterval(sampleByZone.values(), quorumSize, now);
    if (interval.isSlow() && roundNumber == 1) {
      // Only a second slow result shows a slow path, rather than an outage, a pause or a jump.
      roundNumber++;
      pendingZoneByChannel.clear();
      sampleByZone.clear();
      return;
    }
    if (interval.hasDisagreement()) {
      disagreementEndTick = Math.min(disagreementEndTick, cluster.getTick() + maxDisagreementTicks);
      if (cluster.getTick() < disagreementEndTick && expectsFurtherZone()) {
        return;
      }
    }
    finish();
    clock.confirmTime(sampleByZone.values(), quorumSize);
    onConfirmed.run();
  }

  private boolean expectsFurtherZone() {
    return pendingZoneByChannel.entrySet().stream()
        .anyMatch(
            pending ->
                pending.getKey().getLastFailure() == null
                    && !sampleByZone.containsKey(pending.getValue()));
  }

  /** Fails a target whose voters refuse this client. Held appends would never learn that. */
  private static final class RefusalCounter {
    private final Target target;
    private int refusingZones;

    RefusalCounter(Target target) {
      this.target = target;
    }

    void handleFailure(int zoneIndex, Failure failure) {
      refusingZones |= ClusterView.isPermanent(failure) ? 1 << zoneIndex : 0;
      if (target.route().intersectsEveryQuorum(refusingZones)) {
        target.scope().fail(new RequestRefusedException(failure.description()));
      }
    }
  }
}
