package io.puffinwal.client.internal.reader;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.OperationQueue;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.quorum.QuorumCall;
import io.puffinwal.client.internal.quorum.TailQuery;
import io.puffinwal.client.internal.quorum.Vote;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.message.ListMetadataLogs;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.ReplicaPage;
import io.puffinwal.protocol.message.ReplicaSummary;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Lists metadata logs, each with the latest state among a quorum of its voters. Not thread-safe.
 */
public final class LogLister {
  /** Receives each log. */
  interface Listener {
    /** {@code isUnanimous} is false if a voter of the quorum has not listed {@code log}. */
    void handleState(LogName log, ReplicaState state, boolean isUnanimous);
  }

  private final ClusterView cluster;
  private final Scope scope;
  private final OperationQueue queue;
  private final Listener listener;
  private final Runnable onEnd;
  private int pendingPageCount;

  LogLister(
      ClusterView cluster, Scope scope, OperationQueue queue, Listener listener, Runnable onEnd) {
    this.cluster = cluster;
    this.scope = scope;
    this.queue = queue;
    this.listener = listener;
    this.onEnd = onEnd;
  }

  /**
   * Returns the later state of a metadata log, with the commit position and the cursors of both.
   */
  public static ReplicaState mergeStates(ReplicaState left, ReplicaState right) {
    ReplicaState later = right.position().isAfter(left.position()) ? right : left;
    return later
        .withCommit(Position.max(left.commit(), right.commit()))
        .withCursors(left.cursors().mergeWith(right.cursors()));
  }

  void listAllPartitions(String prefix, boolean requiresAllLogs) {
    for (int partition = 0; partition < cluster.getState().partitions().size(); partition++) {
      requestPage(new ListMetadataLogs(partition, prefix, "", requiresAllLogs));
    }
  }

  /** Lists the partition of {@code request} from that page on. */
  void requestPage(ListMetadataLogs request) {
    pendingPageCount++;
    Scope pageScope = scope.createChild();
    queue.submit(pageScope, () -> new PageCall(pageScope, request).start());
  }

  /** Merges a quorum's pages, up to the last name that all of them cover. */
  private void mergePages(ListMetadataLogs request, List<Vote<ReplicaPage>> votes) {
    SortedMap<LogName, ReplicaState> stateByName = new TreeMap<>();
    Map<LogName, Integer> voteCountByName = new HashMap<>();
    LogName lastName = null;
    for (Vote<ReplicaPage> vote : votes) {
      List<ReplicaSummary> replicas = vote.response().replicas();
      for (ReplicaSummary replica : replicas) {
        stateByName.merge(replica.id().name(), replica.state(), LogLister::mergeStates);
        voteCountByName.merge(replica.id().name(), 1, Integer::sum);
      }
      if (vote.response().hasMore()) {
        LogName pageEnd = replicas.get(replicas.size() - 1).id().name();
        lastName = lastName == null || pageEnd.compareTo(lastName) < 0 ? pageEnd : lastName;
      }
    }
    for (Map.Entry<LogName, ReplicaState> log : stateByName.entrySet()) {
      if (lastName == null || log.getKey().compareTo(lastName) <= 0) {
        listener.handleState(
            log.getKey(),
            log.getValue(),
            voteCountByName.getOrDefault(log.getKey(), 0) == votes.size());
      }
    }
    if (lastName != null) {
      requestPage(request.continueAfter(lastName.toString()));
    }
    if (--pendingPageCount == 0 && !scope.isEnded()) {
      onEnd.run();
    }
  }

  private final class PageCall extends QuorumCall<ReplicaPage> {
    private final ListMetadataLogs request;

    PageCall(Scope pageScope, ListMetadataLogs request) {
      super(LogLister.this.cluster, pageScope, request.partition(), ReplicaPage.class);
      this.request = request;
    }

    @Override
    protected Message createRequest(int zoneIndex) {
      return request;
    }

    @Override
    protected boolean isIntact(ReplicaPage page) {
      return !(page.hasMore() && page.replicas().isEmpty())
          && (request.hasOnlyPositions()
              || page.replicas().stream()
                  .allMatch(replica -> TailQuery.hasIntactEntry(replica.id(), replica.state())));
    }

    @Override
    protected void evaluateVotes(List<Vote<ReplicaPage>> votes) {
      if (votes.size() >= route.getQuorumSize()) {
        finish();
        this.scope.end();
        mergePages(request, votes);
      }
    }
  }
}
