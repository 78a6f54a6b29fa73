package io.puffinwal.server.session;

import io.puffinwal.protocol.message.Message;
import io.puffinwal.runtime.AsyncSemaphore;
import io.puffinwal.runtime.Connection;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What one connection holds of the {@link SessionBudget}, and whether it makes progress. */
final class SessionAccount {
  /** Buffers up to this size are covered by the connection limit, and are not accounted. */
  static final int UNCHARGED_BYTES = 16 << 10;

  /** A connection that transfers less counts as stalled. */
  private static final int MIN_PROGRESS_BYTES = 64 << 10;

  /** Flow control: with more unsent bytes, further records would only add queueing delay. */
  private static final int WRITABLE_BYTES = 2 << 20;

  private final EventLoop loop;
  private final SessionBudget budget;
  private final Consumer<String> onDisconnect;
  private final String clientName;
  private final RequestScope scope = new RequestScope();
  private Connection connection;
  private SchedulingGroup bufferGroup = SchedulingGroup.APPEND;
  private AsyncSemaphore.@Nullable Permit bufferPermit;
  private @Nullable FrameReservation frameReservation;
  private Runnable writabilityListener = () -> {};
  private long chargedBytes;
  private long lastQueuedBytes;
  private int partialFrameBytes;
  private long progressBytes;
  private long lastProgressNanos;
  private long requestCount;
  private final long[] requestCountByKind = new long[RequestKind.values().length];
  private long lastActiveNanos;
  private boolean hasNewRequest;
  private boolean isWritable = true;
  private boolean isReadPaused;
  private boolean isPeer;

  /** {@code onDisconnect} receives the cause, and must call {@link #close}. */
  SessionAccount(
      EventLoop loop, SessionBudget budget, Connection connection, Consumer<String> onDisconnect) {
    this.loop = loop;
    this.budget = budget;
    this.connection = connection;
    this.onDisconnect = onDisconnect;
    String principal = connection.getPrincipal();
    clientName = (principal == null ? "" : principal + "@") + connection.getRemoteHost();
    lastActiveNanos = loop.getNanoTime();
  }

  /** Moves the socket off the loop, and returns the connection that replaces the previous one. */
  Connection offloadSocket() {
    connection = connection.offloadSocket();
    return connection;
  }

  /** Makes the connection reserve each large frame before it allocates it. */
  void enableFrameReservations(FrameReservation.Listener listener) {
    frameReservation = new FrameReservation(loop, budget, scope, listener);
    connection.setFrameBudget(frameReservation);
  }

  boolean hasReservedFrame() {
    return frameReservation != null && frameReservation.isReserved();
  }

  String getClientName() {
    return clientName;
  }

  boolean isPeer() {
    return isPeer;
  }

  void markAsPeer() {
    isPeer = true;
    connection.markAsPeer();
  }

  boolean isWritable() {
    return isWritable;
  }

  void setWritabilityListener(Runnable listener) {
    writabilityListener = listener;
  }

  void setBufferGroup(SchedulingGroup group) {
    bufferGroup = group;
  }

  long getChargedBytes() {
    return chargedBytes;
  }

  boolean hasQueuedResponses() {
    return lastQueuedBytes > 0;
  }

  long getRequestCount() {
    return requestCount;
  }

  /** Reads no clock, because it is on the append path. */
  void recordRequest() {
    hasNewRequest = true;
  }

  /** Returns the time since a call of this method last found new or unfinished requests. */
  long measureIdleNanos(long nowNanos) {
    if (hasNewRequest || requestCount > 0) {
      hasNewRequest = false;
      lastActiveNanos = nowNanos;
    }
    return nowNanos - lastActiveNanos;
  }

  /** A request that is incomplete because the node does not read it is not a stall. */
  void setReadPaused(boolean isPaused) {
    isReadPaused = isPaused;
  }

  long getStallNanos(long nowNanos) {
    return nowNanos - lastProgressNanos;
  }

  /** Returns the scope of a new queued request, or null if the budget refuses it. */
  @SuppressWarnings("EnumOrdinal") // The index never leaves this class.
  @Nullable RequestScope tryOpenRequest(RequestKind kind) {
    if (scope.isClosed() || !budget.tryAddRequest(requestCountByKind[kind.ordinal()])) {
      return null;
    }
    requestCount++;
    requestCountByKind[kind.ordinal()]++;
    return scope.openChild(
        () -> {
          requestCount--;
          requestCountByKind[kind.ordinal()]--;
          budget.removeRequest();
        });
  }

  void sendMessage(long requestId, Message message) {
    if (chargedBytes > 0) {
      recordSentBytes();
    }
    connection.send(requestId, message);
    if (connection.getQueuedBytes() + partialFrameBytes > chargedBytes + UNCHARGED_BYTES) {
      updateCharge();
    }
  }

  void recordSocketRead(int receivedBytes, int newPartialFrameBytes) {
    partialFrameBytes = newPartialFrameBytes;
    progressBytes += receivedBytes;
    updateCharge();
  }

  /** Restarts the stall timeout after a wait, and charges the frame before its sender continues. */
  void recordFrameReservation(int reservedBytes) {
    lastProgressNanos = loop.getNanoTime();
    recordSocketRead(0, reservedBytes);
  }

  /** Charges the current size of the buffers, which may disconnect this or another connection. */
  void updateCharge() {
    if (scope.isClosed()) {
      return;
    }
    recordSentBytes();
    long previousBytes = chargedBytes;
    long bufferedBytes = lastQueuedBytes + partialFrameBytes;
    chargedBytes = bufferedBytes > UNCHARGED_BYTES ? bufferedBytes : 0;
    boolean isWaitingForNode = isReadPaused && lastQueuedBytes == 0;
    if (chargedBytes > 0
        && (previousBytes == 0 || progressBytes >= MIN_PROGRESS_BYTES || isWaitingForNode)) {
      progressBytes = 0;
      lastProgressNanos = loop.getNanoTime();
    }
    if (isWritable != (lastQueuedBytes <= WRITABLE_BYTES)) {
      isWritable = !isWritable;
      writabilityListener.run();
    }
    if (chargedBytes != previousBytes) {
      releaseBufferPermit();
      bufferPermit = budget.getBufferMemory().forcePermit(bufferGroup, chargedBytes);
    }
    if (chargedBytes > previousBytes) {
      budget.handleBufferGrowth(this);
    }
  }

  void disconnect(String cause) {
    onDisconnect.accept(cause);
  }

  /** Cancels the queued requests and returns everything to the budget. Idempotent. */
  void close() {
    if (!scope.isClosed()) {
      scope.close();
      releaseBufferPermit();
      budget.removeAccount(this);
    }
  }

  private void recordSentBytes() {
    long queuedBytes = connection.getQueuedBytes();
    progressBytes += Math.max(0, lastQueuedBytes - queuedBytes);
    lastQueuedBytes = queuedBytes;
  }

  private void releaseBufferPermit() {
    if (bufferPermit != null) {
      bufferPermit.release();
    }
  }
}
