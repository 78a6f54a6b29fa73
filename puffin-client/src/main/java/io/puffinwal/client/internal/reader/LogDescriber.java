package io.puffinwal.client.internal.reader;

import io.puffinwal.client.LogDescription;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.VoterRoute;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.message.GetStatus;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.StatusResponse;
import io.puffinwal.protocol.metadatalog.EpochHistory;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.Segment;
import io.puffinwal.runtime.rpc.CallChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Asks every replica of a log's metadata log and segments for its state, once. Not thread-safe. */
final class LogDescriber {
  private static final Duration REQUEST_TIMEOUT = Duration.ofMillis(500);

  private final ClusterView cluster;
  private final LogName name;
  private final LogView view;
  private final CompletableFuture<LogDescription> future;
  private final List<LogDescription.Segment> segments = new ArrayList<>();
  private final QuorumLogId metadataLogId;
  private List<LogDescription.Replica> metadataLogReplicas = List.of();
  private int pendingCount;

  LogDescriber(
      ClusterView cluster, LogName name, LogView view, CompletableFuture<LogDescription> future) {
    this.cluster = cluster;
    this.name = name;
    this.view = view;
    this.future = future;
    metadataLogId = cluster.getState().getMetadataLogId(name);
  }

  void start() {
    metadataLogReplicas = describeReplicas(metadataLogId, 0);
    for (Segment segment : view.entry().segments()) {
      segments.add(
          new LogDescription.Segment(
              segment.epoch(),
              segment.ordinal(),
              segment.partition(),
              segment.startSequence(),
              segment.isClosed() ? segment.endSequence() : view.endSequence(),
              describeReplicas(segment.getId(name), segment.startSequence())));
    }
    completeIfAnswered();
  }

  /** Returns a list that the responses update until the description is complete. */
  private List<LogDescription.Replica> describeReplicas(QuorumLogId id, long startSequence) {
    VoterRoute<CallChannel> route = cluster.getCallRoute(id.partition());
    List<LogDescription.Replica> replicas = new ArrayList<>();
    for (String zone : cluster.getState().zones()) {
      int zoneIndex = replicas.size();
      String nodeId = route.getMembership().members().get(zoneIndex).nodeId();
      CallChannel channel = route.getChannel(zoneIndex);
      replicas.add(
          new LogDescription.Replica(
              zone, nodeId, LogDescription.ReplicaStatus.VACANT, 0, 0, 0, 0));
      if (channel != null) {
        pendingCount++;
        channel.request(
            new GetStatus(id, Long.MAX_VALUE),
            REQUEST_TIMEOUT,
            response -> {
              replicas.set(zoneIndex, describeReplica(zone, nodeId, response, startSequence));
              pendingCount--;
              completeIfAnswered();
            });
      }
    }
    return Collections.unmodifiableList(replicas);
  }

  private static LogDescription.Replica describeReplica(
      String zone, String nodeId, Message response, long startSequence) {
    LogDescription.ReplicaStatus replicaStatus = LogDescription.ReplicaStatus.UNREACHABLE;
    if (response instanceof StatusResponse status) {
      if (status.result() == Result.OK) {
        return new LogDescription.Replica(
            zone,
            nodeId,
            LogDescription.ReplicaStatus.VOTER,
            status.state().promisedEpoch(),
            startSequence + status.state().position().end(),
            startSequence + status.state().commit().end(),
            status.missingRecordCount());
      }
      replicaStatus =
          status.result() == Result.DELETED
              ? LogDescription.ReplicaStatus.DELETED
              : LogDescription.ReplicaStatus.VACANT;
    }
    return new LogDescription.Replica(zone, nodeId, replicaStatus, 0, 0, 0, 0);
  }

  private void completeIfAnswered() {
    if (pendingCount == 0) {
      future.complete(
          new LogDescription(
              name.toString(),
              view.getRange(),
              metadataLogId.partition(),
              metadataLogReplicas,
              List.copyOf(segments),
              listEpochs(view.entry())));
    }
  }

  private static List<LogDescription.Epoch> listEpochs(MetadataEntry entry) {
    var current =
        new EpochHistory.Range(entry.epoch(), entry.epochStartSequence(), 0, 0, entry.opening());
    return Stream.concat(entry.history().ranges().stream(), Stream.of(current))
        .filter(range -> range.opening().isKnown())
        .map(
            range ->
                new LogDescription.Epoch(
                    range.epoch(),
                    range.startSequence(),
                    range.opening().timeMillis(),
                    range.opening().principal()))
        .toList();
  }
}
