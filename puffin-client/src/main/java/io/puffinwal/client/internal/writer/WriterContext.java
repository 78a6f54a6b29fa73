package io.puffinwal.client.internal.writer;

import io.puffinwal.client.internal.append.AppendScheduler;
import io.puffinwal.client.internal.clock.ClockMonitor;
import io.puffinwal.client.internal.cluster.CallDispatcher;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.OperationQueue;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.placement.Placement;
import io.puffinwal.client.internal.reader.ReadService;
import java.util.Map;
import java.util.Set;

/** What the writers of one event loop share. */
record WriterContext(
    ClusterView cluster,
    CallDispatcher dispatcher,
    ReadService reads,
    AppendScheduler scheduler,
    AdmissionQueue memoryWaiters,
    Map<Integer, LeaseRenewer> leaseRenewers,
    Placement placement,
    MoveControl moves,
    OperationQueue recoveries,
    Set<Scope> recoveryAttempts,
    ClockMonitor clockMonitor) {}
