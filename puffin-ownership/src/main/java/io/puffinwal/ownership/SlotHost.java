package io.puffinwal.ownership;

import io.puffinwal.client.EventConsumer;
import io.puffinwal.client.SlotAssigned;
import io.puffinwal.client.SlotRevoked;
import io.puffinwal.ownership.internal.group.ItemList;
import io.puffinwal.ownership.internal.group.Worker;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies a group's assignments to a consumer, whose slots are the group's items. Only {@link
 * #listSlots} and {@link #restartSlot} may be called outside the group's loop.
 */
final class SlotHost implements Worker.Factory {
  private static final String ITEM_PREFIX = "slot-";

  static final ItemList ITEMS =
      new ItemList(
          IntStream.range(0, EventConsumer.SLOT_COUNT)
              .mapToObj(slot -> ITEM_PREFIX + slot)
              .toList());

  private final EventConsumer consumer;

  /** The workers from their acquisition to their close. */
  private final Map<Integer, SlotWorker> workerBySlot = new ConcurrentSkipListMap<>();

  /** The application's last commits, once it polls no more. */
  private @Nullable CompletableFuture<?> finalCommits;

  SlotHost(EventConsumer consumer) {
    this.consumer = consumer;
  }

  @Override
  public Worker createWorker(String itemName, Worker.Listener listener) {
    return new SlotWorker(Integer.parseInt(itemName.substring(ITEM_PREFIX.length())), listener);
  }

  List<Integer> listSlots() {
    return workerBySlot.values().stream()
        .filter(worker -> !worker.isReleasing)
        .map(worker -> worker.slot)
        .toList();
  }

  /** The revocation precedes the caller's next poll. The lock keeps it from a later assignment. */
  synchronized void restartSlot(SlotAssigned assignment, long usedEpoch) {
    SlotWorker worker = workerBySlot.get(assignment.slot());
    if (worker != null && worker.token == assignment.token()) {
      consumer.revokeSlot(worker.slot);
      worker.listener.handleFenced(usedEpoch);
    }
  }

  /** Lets the slot's successor start once {@code commits} have ended. */
  void confirmRevocation(SlotRevoked revocation, CompletableFuture<?> commits) {
    SlotWorker worker = workerBySlot.get(revocation.slot());
    if (worker != null && worker.token == revocation.token()) {
      worker.finishRelease(commits);
    }
  }

  /** Like {@link #confirmRevocation}, for all present and later revocations. */
  void confirmAllRevocations(CompletableFuture<?> commits) {
    finalCommits = commits;
    workerBySlot.values().forEach(worker -> worker.finishRelease(commits));
  }

  /** A slot has no state to load, so it needs no standby and is always caught up. */
  private final class SlotWorker implements Worker {
    final int slot;
    final Listener listener;
    long token;
    volatile boolean isReleasing;

    SlotWorker(int slot, Listener listener) {
      this.slot = slot;
      this.listener = listener;
    }

    @Override
    public void startStandby() {}

    @Override
    public void catchUp() {
      listener.handleCaughtUp();
    }

    @Override
    public void acquire(long newToken) {
      synchronized (SlotHost.this) {
        token = newToken;
        workerBySlot.put(slot, this);
        consumer.assignSlot(slot, token);
      }
      listener.handleServing();
    }

    @Override
    public void release() {
      isReleasing = true;
      consumer.revokeSlot(slot);
      if (finalCommits != null) {
        finishRelease(finalCommits);
      }
    }

    @Override
    public void close() {
      if (workerBySlot.remove(slot, this)) {
        consumer.revokeSlot(slot);
      }
    }

    void finishRelease(CompletableFuture<?> commits) {
      if (isReleasing) {
        var unused = commits.thenRun(listener::handleReleased);
      }
    }
  }
}
