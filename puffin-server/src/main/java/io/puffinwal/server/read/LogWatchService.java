package io.puffinwal.server.read;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.message.ChangedLogs;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.WatchLogs;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Replica;
import io.puffinwal.server.session.Dispatcher;
import io.puffinwal.server.session.RequestKind;
import io.puffinwal.server.session.Session;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Pushes the names of changed metadata logs to the consumers that watch their partition. */
public final class LogWatchService {
  private static final class Watch {
    final Session session;
    final long requestId;
    final int partition;
    final byte[] prefix;
    final RequestScope scope;
    final Set<LogName> changedNames = new LinkedHashSet<>();

    Watch(Session session, long requestId, WatchLogs request, RequestScope scope) {
      this.session = session;
      this.requestId = requestId;
      this.scope = scope;
      partition = request.partition();
      prefix = request.prefix().getBytes(StandardCharsets.UTF_8);
    }
  }

  private final NodeContext context;
  private final IsolationMonitor isolation;
  private final List<Set<Watch>> watchesByPartition = new ArrayList<>();

  LogWatchService(NodeContext context, IsolationMonitor isolation) {
    this.context = context;
    this.isolation = isolation;
    context.table().getPartitions().forEach(_ -> watchesByPartition.add(new LinkedHashSet<>()));
  }

  void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(MessageType.WATCH_LOGS, WatchLogs.class, this::handleWatch);
    context.table().setEntryListener(this::handleEntry);
  }

  /** Ends the watches of the partitions in which this node may miss a change. */
  void endInadmissibleWatches() {
    for (int partition = 0; partition < watchesByPartition.size(); partition++) {
      if (!isAdmissible(partition)) {
        List.copyOf(watchesByPartition.get(partition)).forEach(this::pushNames);
      }
    }
  }

  private boolean isAdmissible(int partition) {
    return context.table().getPartition(partition).isServing() && !isolation.isIsolated(partition);
  }

  private void handleWatch(Session session, long requestId, WatchLogs request) {
    context.table().getPartition(request.partition());
    // The session closes if it loses a right, so the watch never omits a log.
    if (!session.checkReadRight(requestId, request.prefix())) {
      return;
    }
    RequestScope scope = session.openRequest(requestId, RequestKind.WATCH);
    if (scope != null) {
      Watch watch = new Watch(session, requestId, request, scope);
      watchesByPartition.get(watch.partition).add(watch);
      scope.openChild(() -> watchesByPartition.get(watch.partition).remove(watch));
      pushNames(watch);
    }
  }

  private void handleEntry(Replica metadataLog) {
    LogName name = metadataLog.getId().name();
    for (Watch watch : watchesByPartition.get(metadataLog.getId().partition())) {
      if (name.startsWith(watch.prefix)
          && !name.isRegister()
          && watch.changedNames.add(name)
          && watch.changedNames.size() == 1) {
        context.loop().execute(() -> pushNames(watch));
      }
    }
  }

  /** Names use no credit, so a consumer that has stopped reading loses its watch instead. */
  private void pushNames(Watch watch) {
    if (watch.scope.isClosed()) {
      return;
    }
    if (isAdmissible(watch.partition) && watch.session.isWritable()) {
      watch.session.respond(watch.requestId, new ChangedLogs(List.copyOf(watch.changedNames)));
      watch.changedNames.clear();
    } else {
      watch.scope.close();
      watch.session.respond(
          watch.requestId,
          Failure.ofUnavailable(
              "the node cannot report the changes of partition " + watch.partition));
    }
  }
}
