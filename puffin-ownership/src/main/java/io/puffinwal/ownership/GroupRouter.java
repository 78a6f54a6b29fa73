package io.puffinwal.ownership;

import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.ownership.internal.group.Assignment;
import io.puffinwal.ownership.internal.group.AssignmentTable;
import io.puffinwal.ownership.internal.group.CoordinatorStatus;
import io.puffinwal.ownership.internal.group.GroupLogNames;
import io.puffinwal.ownership.internal.group.HeartbeatReader;
import io.puffinwal.ownership.internal.group.ItemKeys;
import io.puffinwal.ownership.internal.group.MemberInfo;
import io.puffinwal.ownership.internal.group.MemberStatus;
import io.puffinwal.ownership.internal.group.TableFollower;
import io.puffinwal.ownership.internal.io.GroupLoop;
import io.puffinwal.ownership.internal.io.TaskScope;
import io.puffinwal.ownership.internal.io.ThreadedLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Follows the assignments of an {@link OwnerGroup} without being a member, so that a process can
 * send each request to the owner of its log. It only reads. Thread-safe; no method blocks.
 */
public final class GroupRouter implements AutoCloseable {
  private final PuffinClient client;
  private final GroupLogNames names;
  private final TaskScope scope;
  private final TableFollower follower;

  private GroupRouter(PuffinClient client, GroupLogNames names, GroupLoop loop) {
    this.client = client;
    this.names = names;
    scope = new TaskScope(loop, loop);
    follower = new TableFollower(scope, client, names, (hasMemberChange, unitKeys) -> {});
  }

  /**
   * Starts to follow a group, which need not exist yet.
   *
   * @return the router, once it has the current assignments; fails like a read, for example with
   *     {@link UnavailableException}
   */
  public static CompletableFuture<GroupRouter> open(PuffinClient client, String groupName) {
    return openOnLoop(client, groupName, new ThreadedLoop("puffin-router-" + groupName));
  }

  /** For simulation: like {@link #open}, without a thread of its own. */
  public static CompletableFuture<GroupRouter> openOnLoop(
      PuffinClient client, String groupName, GroupLoop loop) {
    GroupLogNames names = new GroupLogNames(groupName);
    CompletableFuture<GroupRouter> result = new CompletableFuture<>();
    loop.execute(
        () -> {
          GroupRouter router = new GroupRouter(client, names, loop);
          router
              .follower
              .getFollower()
              .queryRange(
                  range -> {
                    if (!result.complete(router)) {
                      router.close();
                    }
                  },
                  failure -> {
                    router.close();
                    result.completeExceptionally(failure);
                  });
        });
    return result;
  }

  /** Returns the sorted names of the groups that have ever run and that {@code client} may read. */
  public static CompletableFuture<List<String>> listGroups(PuffinClient client) {
    return client.listLogs(GroupLogNames.ROOT_PREFIX).thenApply(GroupLogNames::listGroupNames);
  }

  /**
   * Returns the member to which a log is assigned, or its successor once that member has been told
   * to release it, from memory. The answer can be outdated, and for a name that no member lists it
   * is arbitrary. That member then fails the request with {@link NotOwnerException}, so no response
   * is ever wrong.
   */
  public Optional<GroupMember> findOwner(String logName) {
    AssignmentTable table = follower.getTable();
    return GroupMember.findMember(
        table, table.getItemAssignment(ItemKeys.computeKey(logName)).getRouteId());
  }

  /** Returns the log's owner, standby and successor, from memory. */
  public LogAssignment getAssignment(String logName) {
    AssignmentTable table = follower.getTable();
    Assignment assignment = table.getItemAssignment(ItemKeys.computeKey(logName));
    return new LogAssignment(
        GroupMember.findMember(table, assignment.ownerId()),
        GroupMember.findMember(table, assignment.standbyId()),
        GroupMember.findMember(table, assignment.successorId()));
  }

  /** Returns the members and the moves. It reads the last heartbeat of every member. */
  public CompletableFuture<GroupDescription> describeGroup() {
    AssignmentTable table = follower.getTable();
    CoordinatorStatus status = table.getStatus();
    List<GroupDescription.Move> moves =
        table.getAssignments().values().stream()
            .filter(Assignment::isMoving)
            .map(
                assignment ->
                    new GroupDescription.Move(
                        findMemberName(assignment.ownerId()).orElse(""),
                        findMemberName(assignment.successorId()),
                        assignment.isReleasing()))
            .toList();
    List<CompletableFuture<GroupDescription.Member>> members =
        table.getMembers().values().stream()
            .sorted(Comparator.comparing(MemberInfo::name))
            .map(this::describeMember)
            .toList();
    return CompletableFuture.allOf(members.toArray(CompletableFuture[]::new))
        .thenApply(
            result ->
                new GroupDescription(
                    names.groupName(),
                    Optional.of(status.name())
                        .filter(name -> !name.isEmpty() && !status.hasResigned()),
                    status.itemCount(),
                    status.unservedCount(),
                    members.stream().map(CompletableFuture::join).toList(),
                    moves));
  }

  /** Stops following the group. The client stays open. */
  @Override
  public void close() {
    scope.execute(
        () -> {
          follower.getFollower().close();
          scope.close();
        });
  }

  private Optional<String> findMemberName(int memberId) {
    return GroupMember.findMember(follower.getTable(), memberId).map(GroupMember::name);
  }

  private CompletableFuture<GroupDescription.Member> describeMember(MemberInfo info) {
    return HeartbeatReader.readLastHeartbeat(client.openReader(names.getHeartbeatLog(info.name())))
        .thenApply(
            heartbeat -> {
              MemberStatus status =
                  heartbeat.map(HeartbeatReader.Result::status).orElse(MemberStatus.EMPTY);
              return new GroupDescription.Member(
                  GroupMember.convertInfo(info),
                  info.isLeaving(),
                  Duration.ofNanos(info.failureTimeoutNanos()),
                  heartbeat.map(HeartbeatReader.Result::time),
                  status.assignedCount(),
                  status.servedCount(),
                  status.standbyCount(),
                  status.unservedNames());
            });
  }
}
