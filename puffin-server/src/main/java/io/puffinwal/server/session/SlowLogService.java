package io.puffinwal.server.session;

import io.puffinwal.protocol.message.ListSlowLogs;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.SlowLogs;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.RequestScope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Answers {@link ListSlowLogs} by asking the connected writers, which alone know their queues.
 * Concurrent requests share one poll, so writers are asked at most once per {@link #POLL_DURATION}.
 * Not thread-safe.
 */
final class SlowLogService {
  private static final Duration POLL_DURATION = Duration.ofSeconds(1);

  private final EventLoop loop;
  private final Collection<? extends Session> sessions;
  private final List<Runnable> responders = new ArrayList<>();
  private final Set<Session> awaitedSessions = new LinkedHashSet<>();
  private final List<SlowLogs.Entry> entries = new ArrayList<>();

  SlowLogService(EventLoop loop, Collection<? extends Session> sessions) {
    this.loop = loop;
    this.sessions = sessions;
  }

  void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(MessageType.LIST_SLOW_LOGS, ListSlowLogs.class, this::handleRequest);
    dispatcher.register(MessageType.SLOW_LOGS, SlowLogs.class, this::handleReport);
  }

  private void handleRequest(Session session, long requestId, ListSlowLogs request) {
    RequestScope scope = session.openRequest(requestId);
    if (scope == null) {
      return;
    }
    if (responders.isEmpty()) {
      sessions.stream()
          .filter(other -> other.getTrafficClass().isAppend())
          .forEach(awaitedSessions::add);
      awaitedSessions.forEach(writer -> writer.sendNotice(request));
      loop.schedule(POLL_DURATION.toNanos(), this::finishPoll);
    }
    responders.add(
        () -> {
          if (!scope.isClosed()) {
            scope.close();
            session.respond(requestId, createResponse(session));
          }
        });
  }

  private void handleReport(Session session, long requestId, SlowLogs report) {
    if (awaitedSessions.remove(session)) {
      report.entries().stream()
          .limit(SlowLogs.MAX_ENTRY_COUNT)
          .filter(entry -> session.getRights().isAllowed(MessageType.Right.WRITE, entry.name()))
          .map(
              entry ->
                  new SlowLogs.Entry(
                      entry.name(),
                      entry.latencyMicros(),
                      entry.pendingAppendCount(),
                      entry.pendingBytes(),
                      Objects.requireNonNullElse(session.getPrincipal(), ""),
                      session.getRemoteHost()))
          .forEach(entries::add);
    }
  }

  private void finishPoll() {
    awaitedSessions.removeIf(Session::isClosed);
    responders.forEach(Runnable::run);
    responders.clear();
    awaitedSessions.clear();
    entries.clear();
  }

  private SlowLogs createResponse(Session requester) {
    return new SlowLogs(
        SlowLogs.selectSlowest(
            entries.stream()
                .filter(
                    entry ->
                        requester.getRights().isAllowed(MessageType.Right.READ, entry.name()))),
        awaitedSessions.stream().map(Session::getRemoteHost).distinct().toList());
  }
}
