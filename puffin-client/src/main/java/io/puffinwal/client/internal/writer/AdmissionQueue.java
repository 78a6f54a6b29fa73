package io.puffinwal.client.internal.writer;

import io.puffinwal.client.internal.append.AppendQueue;
import io.puffinwal.client.internal.append.MemoryBudget;
import io.puffinwal.client.internal.cluster.CallDispatcher;
import io.puffinwal.client.internal.cluster.ClientFuture;
import io.puffinwal.client.internal.cluster.Watcher;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Admits the blocking appends of one event loop's logs to scarce memory in FIFO order, so that
 * small records do not starve a large one. While stalled logs hold the memory that the first one
 * needs, those that fit overtake it. Only the methods that say so are thread-safe.
 */
final class AdmissionQueue implements MemoryBudget.Waiter, Watcher {
  /** Appends overtake after they have waited this long without a new minimum of the used memory. */
  private static final int STALL_TICKS = 4;

  /** Overtaking appends keep the memory in use, so the order is tried again after this long. */
  private static final int OVERTAKING_TICKS = 40;

  /** Keeps the sum of {@code admittedBytes} and a payload size within an int. */
  private static final int MAX_ADMITTED_BYTES = 1 << 30;

  /** One caller's position in the queue, and then its share of the free memory. */
  final class Ticket implements AutoCloseable {
    private final AppendQueue queue;
    private final int payloadBytes;
    private final ClientFuture<Void> admission;

    // Used only on the event loop.
    private boolean isAdmitted;

    private Ticket(AppendQueue queue, int payloadBytes) {
      this.queue = queue;
      this.payloadBytes = payloadBytes;
      admission =
          (ClientFuture<Void>)
              dispatcher.<Void>submit(this::enqueue, (future, cause) -> future.complete(null));
      ticketCount.incrementAndGet();
    }

    /** Completes when the record may be offered, or after its writer has stopped. Thread-safe. */
    ClientFuture<Void> getAdmission() {
      return admission;
    }

    /** Follows the offer or the caller's timeout. Thread-safe. */
    @Override
    public void close() {
      ticketCount.decrementAndGet();
      admission.complete(null);
      dispatcher.tryExecute(this::release);
    }

    private void enqueue(CompletableFuture<Void> future) {
      waitingTickets.put(this, future);
      budget.updateWaiter(AdmissionQueue.this);
    }

    private void release() {
      waitingTickets.remove(this);
      admittedBytes -= isAdmitted ? payloadBytes : 0;
      budget.updateWaiter(AdmissionQueue.this);
    }
  }

  private final CallDispatcher dispatcher;
  private final MemoryBudget budget;
  private final AtomicInteger ticketCount = new AtomicInteger();
  private final Map<Ticket, CompletableFuture<Void>> waitingTickets = new LinkedHashMap<>();

  /** The payloads of the admitted tickets that are still open. */
  private int admittedBytes;

  private long minUsedBytes = Long.MAX_VALUE;
  private int stalledTicks;

  AdmissionQueue(CallDispatcher dispatcher, MemoryBudget budget) {
    this.dispatcher = dispatcher;
    this.budget = budget;
  }

  /** Returns true if a record must wait for memory or behind other callers. Thread-safe. */
  boolean requiresTicket(int payloadBytes) {
    return budget.isScarce(payloadBytes)
        && (ticketCount.get() > 0 || !budget.hasMemory(payloadBytes));
  }

  /** Thread-safe. */
  Ticket createTicket(AppendQueue queue, int payloadBytes) {
    return new Ticket(queue, payloadBytes);
  }

  @Override
  public int completeWaits() {
    int minPayloadBytes = MemoryBudget.NO_WAIT;
    var iterator = waitingTickets.entrySet().iterator();
    while (iterator.hasNext()) {
      Map.Entry<Ticket, CompletableFuture<Void>> entry = iterator.next();
      Ticket ticket = entry.getKey();
      if (admittedBytes < MAX_ADMITTED_BYTES
          && budget.hasMemory(admittedBytes + ticket.payloadBytes)) {
        ticket.isAdmitted = true;
        admittedBytes += ticket.payloadBytes;
        entry.getValue().complete(null);
        iterator.remove();
        if (minPayloadBytes == MemoryBudget.NO_WAIT) {
          resetStall();
        }
      } else if (stalledTicks < STALL_TICKS) {
        return ticket.payloadBytes;
      } else {
        minPayloadBytes = Math.min(minPayloadBytes, ticket.payloadBytes);
      }
    }
    return minPayloadBytes;
  }

  @Override
  public void handleTick() {
    if (waitingTickets.isEmpty()) {
      resetStall();
      return;
    }
    waitingTickets.forEach(
        (ticket, admission) -> {
          if (ticket.queue.isStopped()) {
            admission.complete(null);
          }
        });
    if (stalledTicks >= STALL_TICKS + OVERTAKING_TICKS) {
      resetStall();
    }
    long usedBytes = budget.getUsedBytes();
    if (stalledTicks < STALL_TICKS && (usedBytes < minUsedBytes || waitingTickets.size() == 1)) {
      minUsedBytes = usedBytes;
      stalledTicks = 0;
    } else {
      stalledTicks++;
    }
    budget.updateWaiter(this);
  }

  private void resetStall() {
    minUsedBytes = Long.MAX_VALUE;
    stalledTicks = 0;
  }
}
