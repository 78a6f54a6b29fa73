package io.puffinwal.ownership.internal.group;

import io.puffinwal.client.PuffinClient;
import io.puffinwal.ownership.internal.io.TaskScope;

/**
 * What the components of one member share.
 *
 * @param scope runs tasks on the loop until the member stops
 */
record GroupContext(
    PuffinClient client, GroupLogNames names, TaskScope scope, MemberInfo self, Catalog catalog) {
  static final int HEARTBEATS_PER_FAILURE_TIMEOUT = 5;

  long getHeartbeatIntervalNanos() {
    return self.failureTimeoutNanos() / HEARTBEATS_PER_FAILURE_TIMEOUT;
  }

  /** Returns a random duration from {@code minNanos} to twice that. */
  long drawDelayNanos(long minNanos) {
    return minNanos + scope.getLoop().getRandom().nextLong(minNanos + 1);
  }
}
