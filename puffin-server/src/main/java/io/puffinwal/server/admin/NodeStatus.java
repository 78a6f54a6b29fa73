package io.puffinwal.server.admin;

import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.NodeReport;
import org.jspecify.annotations.Nullable;

/**
 * One node in a health check.
 *
 * @param joiningCount vacant partitions that the node is to join
 * @param historyPartitionCount partitions whose records it may hold as a former member
 * @param report null if the node did not answer
 * @param failure why the node did not answer, or empty
 */
public record NodeStatus(
    NodeInfo node,
    int voterCount,
    int joiningCount,
    int historyPartitionCount,
    @Nullable NodeReport report,
    String failure) {}
