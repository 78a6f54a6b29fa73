package io.puffinwal.server.node;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.server.replica.RepairStatus;

/**
 * A snapshot of a serving node.
 *
 * @param replicaCount quorum log replicas, tombstones included
 * @param waitingResponseCount responses that wait for a group commit
 * @param journalBacklogBytes bytes that are written but not durable yet
 */
public record NodeGauges(
    ClusterState clusterState,
    RepairStatus repair,
    int replicaCount,
    int sessionCount,
    int waitingResponseCount,
    long journalBacklogBytes) {}
