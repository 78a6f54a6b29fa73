package io.puffinwal.server.replica;

import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.rpc.NodePool;
import io.puffinwal.server.metadata.ClusterStateStore;
import io.puffinwal.storage.LogStore;

/** What the services of a started node share. */
public record NodeContext(
    EventLoop loop,
    LogStore store,
    ReplicaTable table,
    DurabilityQueue durability,
    ClusterStateStore cluster,
    NodePool peers,
    NodeMetrics metrics) {}
