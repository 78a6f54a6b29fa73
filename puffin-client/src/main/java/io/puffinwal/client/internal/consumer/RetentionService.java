package io.puffinwal.client.internal.consumer;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.reader.ReadService;
import io.puffinwal.protocol.ConsumerName;
import io.puffinwal.protocol.LogName;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * R26: tells the owners of one event loop which records no consumer needs. Requests share a round:
 * one read of the registry that starts after all of them, then reads of the cursors that are not
 * cached. Not thread-safe.
 */
public final class RetentionService {
  /** Cursors only grow, so a cached one merely delays a release. */
  private static final Duration CURSOR_CACHE_DURATION = Duration.ofSeconds(2);

  /**
   * The records below {@code sequence} may be released.
   *
   * @param consumerName the consumer whose cursor is the limit, if any
   */
  public record Limit(long sequence, @Nullable String consumerName) {}

  private record Request(Scope scope, LogName log, long sequence, Consumer<Limit> onLimit) {}

  private record Shard(Registration consumer, int index) {}

  private final ClusterView cluster;
  private final RegisterReader reader;
  private final Map<Shard, Map<LogName, Long>> cursorsByShard = new HashMap<>();
  private List<Request> waitingRequests = new ArrayList<>();
  private long cacheStartNanos;
  private boolean isRoundActive;

  public RetentionService(ClusterView cluster, ReadService reads) {
    this.cluster = cluster;
    reader = new RegisterReader(cluster, reads);
    cacheStartNanos = cluster.getLoop().getNanoTime();
  }

  /**
   * Passes a limit of at most {@code sequence} to {@code onLimit} in a later task, unless {@code
   * scope} has ended. If a fault blocks the read of the registry, the limit is 0.
   */
  public void findReleaseLimit(Scope scope, LogName log, long sequence, Consumer<Limit> onLimit) {
    waitingRequests.add(new Request(scope, log, sequence, onLimit));
    if (!isRoundActive) {
      isRoundActive = true;
      cluster.getLoop().execute(this::startRound);
    }
  }

  private void startRound() {
    waitingRequests.removeIf(request -> request.scope.isEnded());
    isRoundActive = !waitingRequests.isEmpty();
    if (!isRoundActive) {
      return;
    }
    if (cluster.getLoop().getNanoTime() - cacheStartNanos > CURSOR_CACHE_DURATION.toNanos()) {
      cacheStartNanos = cluster.getLoop().getNanoTime();
      cursorsByShard.clear();
    }
    Round round = new Round(waitingRequests);
    waitingRequests = new ArrayList<>();
    round.start();
  }

  /** Answers its requests when it ends, with whatever it has read by then. */
  private final class Round {
    private final List<Request> requests;
    private final Scope scope =
        cluster.getOperations().startOperation("Reading consumers", "*", failure -> {});
    private @Nullable List<Registration> consumers;

    Round(List<Request> requests) {
      this.requests = requests;
    }

    void start() {
      scope.addEndListener(() -> cluster.getLoop().execute(this::answerRequests));
      scope.setBlockListener(
          () -> cluster.getLoop().schedule(NodeChannel.TICK.toNanos(), scope::end));
      reader.listCandidates(scope, this::readCursors);
    }

    private void readCursors(List<Registration> candidates) {
      consumers = candidates;
      Set<Shard> shards = new LinkedHashSet<>();
      for (Registration consumer : candidates) {
        for (Request request : requests) {
          if (consumer.name().followsLog(request.log)) {
            shards.add(new Shard(consumer, ConsumerName.getShardIndex(request.log)));
          }
        }
      }
      shards.removeIf(cursorsByShard::containsKey);
      var countdown = new Countdown(shards.size(), scope::end);
      for (Shard shard : shards) {
        reader.readCursors(
            scope,
            shard.consumer,
            shard.index,
            cursors -> {
              cursorsByShard.put(shard, cursors);
              countdown.finishStep();
            });
      }
    }

    private void answerRequests() {
      for (Request request : requests) {
        if (!request.scope.isEnded()) {
          request.onLimit.accept(computeLimit(request));
        }
      }
      startRound();
    }

    private Limit computeLimit(Request request) {
      if (consumers == null) {
        return new Limit(0, null);
      }
      Limit limit = new Limit(request.sequence, null);
      for (Registration consumer : consumers) {
        if (consumer.name().followsLog(request.log)) {
          Shard shard = new Shard(consumer, ConsumerName.getShardIndex(request.log));
          long cursor = cursorsByShard.getOrDefault(shard, Map.of()).getOrDefault(request.log, 0L);
          limit = cursor < limit.sequence ? new Limit(cursor, consumer.name().name()) : limit;
        }
      }
      return limit;
    }
  }
}
