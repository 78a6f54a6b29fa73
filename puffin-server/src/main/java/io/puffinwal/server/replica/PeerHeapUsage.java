package io.puffinwal.server.replica;

import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.HeapUsage;
import io.puffinwal.protocol.message.HeapUsage.Level;
import java.util.HashMap;
import java.util.Map;

/**
 * The heap usage that other voters have announced. A record that only this node accepts is a tail
 * that queries and takeovers must copy to a node without heap for it (journal/quorum-heap.md). Not
 * thread-safe.
 */
public final class PeerHeapUsage {
  /** An announcement expires in this many rounds, so a silent peer causes no refusal. */
  private static final int EXPIRY_ROUND_COUNT = 8;

  private record Announcement(Level level, long round) {}

  private final String ownNodeId;
  private final Map<String, Announcement> announcementByNodeId = new HashMap<>();
  private long round;

  PeerHeapUsage(String ownNodeId) {
    this.ownNodeId = ownNodeId;
  }

  public void recordUsage(HeapUsage usage) {
    if (usage.level() == Level.LOW) {
      announcementByNodeId.remove(usage.nodeId());
    } else {
      announcementByNodeId.put(usage.nodeId(), new Announcement(usage.level(), round));
    }
  }

  /** Call it once per interval in which peers repeat their announcements. */
  public void advanceRound() {
    round++;
    announcementByNodeId.values().removeIf(each -> round - each.round > EXPIRY_ROUND_COUNT);
  }

  /** Returns the lowest level at which enough other voters complete a quorum with this node. */
  Level findQuorumLevel(Membership membership) {
    if (announcementByNodeId.isEmpty()) {
      return Level.LOW;
    }
    return membership.members().stream()
        .filter(member -> member.isVoter() && !member.nodeId().equals(ownNodeId))
        .map(this::getLevel)
        .sorted()
        .skip(Math.max(0, membership.getQuorumSize() - 2))
        .findFirst()
        .orElse(Level.LOW);
  }

  private Level getLevel(Member member) {
    Announcement announcement = announcementByNodeId.get(member.nodeId());
    return announcement == null ? Level.LOW : announcement.level;
  }
}
