package io.puffinwal.client.internal.append;

import io.puffinwal.client.internal.clock.ClusterClock;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.placement.DelayEstimator;
import io.puffinwal.client.internal.placement.Placement;
import io.puffinwal.runtime.rpc.ReadWindow;
import java.util.Queue;
import java.util.function.LongConsumer;

/**
 * What the append paths of one event loop's logs share.
 *
 * @param catchUpWindow the limit of each {@link CatchUpLimiter}
 * @param timeListeners R28: filled by any thread, and called once with a confirmed Unix time
 * @param backlogListeners filled by any thread, and run by the next flush
 */
record AppendContext(
    ClusterView cluster,
    Placement placement,
    DelayEstimator delays,
    MemoryBudget budget,
    SendBudget sendBudget,
    ReadWindow catchUpWindow,
    FlushTrigger trigger,
    StallTimeout stallTimeout,
    ClusterClock clock,
    Queue<LongConsumer> timeListeners,
    Queue<QueueListener> backlogListeners) {}
