package io.puffinwal.ownership.internal.group;

import io.puffinwal.client.PuffinClient;
import io.puffinwal.ownership.internal.io.Message;
import io.puffinwal.ownership.internal.io.MessageFollower;
import io.puffinwal.ownership.internal.io.TaskScope;
import java.util.List;

/** Keeps a copy of a group's table up to date, for a member or a router. */
public final class TableFollower implements MessageFollower.Listener {
  /** Receives the effect of each update. */
  public interface Listener {
    void handleUpdate(boolean hasMemberChange, List<Long> changedUnitKeys);
  }

  private final AssignmentTable table = new AssignmentTable();
  private final Listener listener;
  private final MessageFollower follower;
  private boolean needsCheckpoint = true;

  public TableFollower(
      TaskScope scope, PuffinClient client, GroupLogNames names, Listener listener) {
    this.listener = listener;
    follower = new MessageFollower(scope, client.openReader(names.getAssignmentLog()), false, this);
  }

  public AssignmentTable getTable() {
    return table;
  }

  public MessageFollower getFollower() {
    return follower;
  }

  @Override
  public void handleMessage(Message message) {
    if (message.tag() != TableUpdate.TAG) {
      return;
    }
    TableUpdate update = TableUpdate.decodeMessage(message);
    needsCheckpoint &= !update.isCheckpoint();
    if (!needsCheckpoint) {
      table.applyUpdate(update);
      listener.handleUpdate(
          !table.members.drainChangedKeys().isEmpty(), table.assignments.drainChangedKeys());
    }
  }

  @Override
  public void handleGap() {
    needsCheckpoint = true;
  }
}
