package io.puffinwal.client.internal.append;

import io.puffinwal.client.internal.clock.ClusterClock;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.placement.DelayEstimator;
import io.puffinwal.client.internal.placement.Placement;
import java.util.Queue;

/**
 * What the append paths of one event loop's logs share.
 *
 * @param heldQueues R28: filled by any thread with the queues that wait for the cluster's time
 * @param backlogListeners filled by any thread, and run by the next flush
 */
record AppendContext(
    ClusterView cluster,
    Placement placement,
    DelayEstimator delays,
    MemoryBudget budget,
    SendBudget sendBudget,
    FlushTrigger trigger,
    ClusterClock clock,
    Queue<AppendQueue> heldQueues,
    Queue<QueueListener> backlogListeners) {}
