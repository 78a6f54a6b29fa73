package io.puffinwal.ownership.internal.group;

import io.puffinwal.client.LogRange;
import io.puffinwal.client.LogWriter;
import io.puffinwal.ownership.internal.io.Message;
import io.puffinwal.ownership.internal.io.MessageFollower;
import io.puffinwal.ownership.internal.io.MessageWriter;
import io.puffinwal.ownership.internal.io.TaskScope;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Lets the coordinator find heartbeat logs. A listing queries every partition, so it runs only when
 * a record in the join log asks for it. One listing finds all new members, so it does not matter
 * that those fence each other in the join log.
 */
final class MemberDiscovery {
  /** Finds the logs of processes that died before they asked to join. */
  private static final long LISTING_PERIOD_NANOS = Duration.ofMinutes(10).toNanos();

  private static final Message JOIN_REQUEST = new Message(4, new byte[0]);

  private final GroupContext context;
  private final TaskScope scope;
  private final Consumer<String> onMemberName;
  private final MessageFollower joinFollower;
  private boolean isListing;
  private boolean isListingRequested;

  /** Passes the name of each heartbeat log's member to {@code onMemberName}, repeatedly. */
  MemberDiscovery(GroupContext context, TaskScope parent, Consumer<String> onMemberName) {
    this.context = context;
    this.onMemberName = onMemberName;
    scope = parent.createChild();
    joinFollower =
        new MessageFollower(
            scope,
            context.client().openReader(context.names().getJoinLog()),
            false,
            message -> listMembers());
    scope.schedulePeriodically(LISTING_PERIOD_NANOS, this::listMembers);
    listMembers();
  }

  /** Asks the coordinator for a listing. The caller repeats that until it is admitted. */
  static CompletableFuture<?> requestListing(GroupContext context) {
    return context
        .client()
        .openWriter(context.names().getJoinLog())
        .thenCompose(
            writer ->
                new MessageWriter(writer, context.scope().getLoop())
                    .appendMessage(JOIN_REQUEST)
                    .thenCompose(writer::truncateLog)
                    .whenComplete((result, failure) -> writer.close()));
  }

  /** Deletes a heartbeat log, unless a process has opened it since {@code range} was read. */
  void deleteHeartbeatLog(String memberName, LogRange range) {
    scope.handleResult(
        context
            .client()
            .openWriter(context.names().getHeartbeatLog(memberName), range.epoch() + 1)
            .thenCompose(LogWriter::deleteLog),
        result -> {},
        failure -> {}); // The next listing finds the log again.
  }

  void close() {
    scope.close();
    joinFollower.close();
  }

  private void listMembers() {
    isListingRequested = isListing;
    if (isListing) {
      return;
    }
    isListing = true;
    String prefix = context.names().getHeartbeatPrefix();
    scope.handleResult(
        context.client().listLogs(prefix),
        logNames -> {
          logNames.forEach(logName -> onMemberName.accept(logName.substring(prefix.length())));
          finishListing();
        },
        failure -> {
          isListingRequested = true;
          finishListing();
        });
  }

  private void finishListing() {
    scope.schedule(
        context.getHeartbeatIntervalNanos(),
        () -> {
          isListing = false;
          if (isListingRequested) {
            listMembers();
          }
        });
  }
}
