package io.puffinwal.client.internal.writer;

import io.puffinwal.client.WriterMetrics;
import io.puffinwal.protocol.message.ListSlowLogs;
import io.puffinwal.protocol.message.SlowLogs;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Answers {@link ListSlowLogs} for the writers of one event loop. It visits them only then, a page
 * per task, and once for all nodes that ask meanwhile. Not thread-safe.
 */
final class SlowLogReporter {
  private static final int PAGE_LOG_COUNT = 512;

  private final EventLoop loop;
  private final Collection<OwnedLog> logs;
  private final Set<NodeChannel> requesters = new LinkedHashSet<>();

  SlowLogReporter(EventLoop loop, Collection<OwnedLog> logs) {
    this.loop = loop;
    this.logs = logs;
  }

  void handleRequest(NodeChannel channel) {
    if (requesters.add(channel) && requesters.size() == 1) {
      visitPage(new ArrayList<>(logs), List.of());
    }
  }

  private void visitPage(List<OwnedLog> remaining, List<SlowLogs.Entry> slowest) {
    List<SlowLogs.Entry> entries = new ArrayList<>(slowest);
    for (int count = 0; count < PAGE_LOG_COUNT && !remaining.isEmpty(); count++) {
      OwnedLog log = remaining.remove(remaining.size() - 1);
      WriterMetrics metrics = log.getQueue().getMetrics();
      if (!metrics.latency().isZero()) {
        entries.add(
            new SlowLogs.Entry(
                log.getQueue().getName(),
                metrics.latency().toNanos() / 1000,
                metrics.pendingAppendCount(),
                metrics.pendingBytes(),
                "",
                ""));
      }
    }
    List<SlowLogs.Entry> selected = SlowLogs.selectSlowest(entries.stream());
    if (remaining.isEmpty()) {
      requesters.forEach(channel -> channel.send(0, new SlowLogs(selected, List.of())));
      requesters.clear();
    } else {
      loop.schedule(0, () -> visitPage(remaining, selected));
    }
  }
}
