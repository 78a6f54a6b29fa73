package io.puffinwal.ownership.internal.group;

import io.puffinwal.client.LogRange;
import io.puffinwal.ownership.internal.io.Message;
import io.puffinwal.ownership.internal.io.MessageFollower;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Follows heartbeat logs. The coordinator has one, and so has the member that would succeed it,
 * which can then evict the members that fail together with the coordinator without a second
 * timeout. Each member also has one for the owners whose units are moving to it.
 */
final class MemberMonitor {
  /** Receives the content and the silence of the logs. */
  interface Listener {
    Listener NONE = new Listener() {};

    default void handleHeartbeat(Heartbeat heartbeat) {}

    default void handleCatalog(Catalog catalog, MemberInfo sender) {}

    /** Reports that a quorum has confirmed a longer silence. */
    default void handleSilence(String memberName) {}
  }

  private final GroupContext context;
  private final Map<String, Watch> watchByName = new TreeMap<>();
  private Listener listener = Listener.NONE;

  MemberMonitor(GroupContext context) {
    this.context = context;
  }

  void setListener(Listener newListener) {
    listener = newListener;
  }

  /** Starts to follow a member's log. {@code timeoutNanos} applies until its first heartbeat. */
  void watchMember(String memberName, long timeoutNanos) {
    watchByName.computeIfAbsent(memberName, name -> new Watch(name, timeoutNanos));
  }

  void unwatchMember(String memberName) {
    Watch watch = watchByName.remove(memberName);
    if (watch != null) {
      watch.follower.close();
    }
  }

  /** Follows exactly the logs of {@code members}. */
  void setMembers(Collection<MemberInfo> members) {
    Set<String> names = Set.copyOf(members.stream().map(MemberInfo::name).toList());
    for (String name : List.copyOf(watchByName.keySet())) {
      if (!names.contains(name)) {
        unwatchMember(name);
      }
    }
    members.forEach(member -> watchMember(member.name(), member.failureTimeoutNanos()));
  }

  void handleTick(GracePhase gracePhase) {
    watchByName
        .values()
        .forEach(watch -> watch.detector.handleTick(gracePhase, watch.timeoutNanos));
  }

  /** Returns the range of a member's log if it has not changed for {@code minSilenceNanos}. */
  @Nullable LogRange findSilentRange(String memberName, long minSilenceNanos) {
    Watch watch = watchByName.get(memberName);
    return watch == null ? null : watch.detector.findSilentRange(minSilenceNanos);
  }

  /** Returns the status in a member's last heartbeat. */
  MemberStatus getStatus(String memberName) {
    Watch watch = watchByName.get(memberName);
    return watch == null || watch.lastHeartbeat == null
        ? MemberStatus.EMPTY
        : watch.lastHeartbeat.status();
  }

  private final class Watch implements MessageFollower.Listener {
    final MessageFollower follower;
    final SilenceDetector detector;
    long timeoutNanos;
    @Nullable Heartbeat lastHeartbeat;

    Watch(String memberName, long timeoutNanos) {
      this.timeoutNanos = timeoutNanos;
      String logName = context.names().getHeartbeatLog(memberName);
      follower =
          new MessageFollower(context.scope(), context.client().openReader(logName), true, this);
      detector = new SilenceDetector(context, follower, () -> listener.handleSilence(memberName));
    }

    @Override
    public void handleMessage(Message message) {
      if (message.tag() == Heartbeat.TAG) {
        Heartbeat heartbeat = Heartbeat.decodeMessage(message);
        timeoutNanos = heartbeat.member().failureTimeoutNanos();
        lastHeartbeat = heartbeat;
        listener.handleHeartbeat(heartbeat);
      } else if (message.tag() == Catalog.TAG && lastHeartbeat != null) {
        listener.handleCatalog(Catalog.decodeMessage(message), lastHeartbeat.member());
      }
    }
  }
}
