package io.puffinwal.client.internal.reader;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Watcher;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * R15: lets each tail of one event loop confirm a new tombstone generation, spread over time.
 * Between generations it does nothing per tail. Not thread-safe.
 */
final class TailRenewer implements Watcher {
  private static final int RENEWAL_PERIOD_TICKS = 100;

  private final ClusterView cluster;
  private final Set<TailFollower> followers = new LinkedHashSet<>();
  private final ArrayDeque<TailFollower> unrenewedFollowers = new ArrayDeque<>();
  private long tombstoneGeneration;

  TailRenewer(ClusterView cluster) {
    this.cluster = cluster;
  }

  void addFollower(TailFollower follower) {
    followers.add(follower);
  }

  void removeFollower(TailFollower follower) {
    followers.remove(follower);
  }

  @Override
  public void handleTick() {
    if (followers.isEmpty()) {
      unrenewedFollowers.clear();
      return;
    }
    if (unrenewedFollowers.isEmpty()
        && tombstoneGeneration < cluster.getState().tombstoneGeneration()) {
      tombstoneGeneration = cluster.getState().tombstoneGeneration();
      unrenewedFollowers.addAll(followers);
    }
    int remainingCount = 1 + followers.size() / RENEWAL_PERIOD_TICKS;
    while (remainingCount > 0 && !unrenewedFollowers.isEmpty()) {
      TailFollower follower = unrenewedFollowers.removeFirst();
      if (followers.contains(follower)) {
        remainingCount--;
        follower.renewTombstoneGeneration();
      }
    }
  }
}
