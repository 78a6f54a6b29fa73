package io.puffinwal.runtime.rpc;

import io.puffinwal.protocol.message.EncodedRequest;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Forward;
import io.puffinwal.protocol.message.ForwardFailure;
import io.puffinwal.protocol.message.GetTime;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.NodeTime;
import io.puffinwal.runtime.RequestScope;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries control calls to one node: on the direct connection if that exists anyway, and otherwise
 * through a forwarder in the node's zone. Each path is the other's fallback. A request that is not
 * {@link EncodedRequest#isForwardable forwardable} always takes the direct one. Not thread-safe.
 *
 * <p>See journal/forwarding.md.
 */
public final class CallChannel implements RequestChannel {
  /** Forwarded requests are repeated through a spare once the node has been silent this long. */
  private static final int HEDGE_TICKS = 2;

  private static final int PROBE_INTERVAL_TICKS = 5;
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

  /** How long a forwarder's failure counts against all forwarders that have passed no probe. */
  private static final int SUSPICION_TICKS = 400;

  /** This channel expires its requests itself, because a forwarder answers out of order. */
  private static final Duration MAX_ATTEMPT_DURATION = Duration.ofSeconds(60);

  private final class ForwardedCall {
    final long number = ++callCount;
    final long startTick = tick;
    final long continuityLossCount = policy.getContinuityLossCount();
    final RequestScope attempts = new RequestScope();
    final NodeChannel forwarder;
    final Forward message;
    final long timeoutTicks;
    final boolean waitsForEarlierCalls;
    final Consumer<Message> callback;
    int pendingAttemptCount;
    boolean isHedged;

    ForwardedCall(
        NodeChannel forwarder,
        Message request,
        Duration timeout,
        boolean waitsForEarlierCalls,
        Consumer<Message> callback) {
      this.forwarder = forwarder;
      this.waitsForEarlierCalls = waitsForEarlierCalls;
      this.callback = callback;
      message = wrapRequest(request);
      timeoutTicks = 1 + timeout.dividedBy(NodeChannel.TICK);
    }
  }

  private final NodeChannel direct;
  private final String zone;
  private final ForwardingPolicy policy;
  private final Set<ForwardedCall> pendingCalls = new LinkedHashSet<>();

  /** Has reached the node since the last failure of a path. */
  private @Nullable NodeChannel provenForwarder;

  private long tick;
  private long callCount;
  private long maxAnsweredNumber;
  private long lastAnswerTick;
  private long suspicionEndTick;
  private long nextProbeTick;
  private int pendingProbeCount;
  private boolean needsProbe;

  CallChannel(NodeChannel direct, String zone, ForwardingPolicy policy) {
    this.direct = direct;
    this.zone = zone;
    this.policy = policy;
  }

  /** Returns the channel on which a forwardable request would be sent now. */
  public NodeChannel selectPath() {
    Failure failure = direct.getLastFailure();
    if (direct.isResponsive()
        ? direct.isConnected() || policy.prefersDirect(getNodeId(), zone)
        : failure != null && failure.code() != Failure.Code.UNAVAILABLE) {
      return direct;
    }
    // After a failure the node is probably down, and callers must not learn that once per path.
    boolean isSuspect = isSuspect();
    for (NodeChannel forwarder : policy.listForwarders(zone)) {
      if (forwarder != direct
          && forwarder.isResponsive()
          && (!isSuspect || forwarder == provenForwarder)) {
        return forwarder;
      }
    }
    needsProbe |= isSuspect;
    return direct;
  }

  @Override
  public String getNodeId() {
    return direct.getNodeId();
  }

  @Override
  public boolean isResponsive() {
    return selectPath().isResponsive();
  }

  @Override
  public @Nullable Failure getLastFailure() {
    return selectPath().getLastFailure();
  }

  public int countPendingRequests() {
    return pendingCalls.size() + direct.countPendingRequests();
  }

  @Override
  public void request(Message message, Duration timeout, Consumer<Message> callback) {
    NodeChannel path = selectPathOf(message);
    if (path == direct) {
      direct.request(message, timeout, callback);
    } else {
      startCall(
          new ForwardedCall(path, message, timeout, /* waitsForEarlierCalls= */ false, callback));
    }
  }

  /** See {@link NodeChannel#requestInOrder}. */
  public void requestInOrder(Message message, Duration timeout, Consumer<Message> callback) {
    NodeChannel path = selectPathOf(message);
    if (path == direct) {
      direct.requestInOrder(message, timeout, callback);
    } else {
      startCall(
          new ForwardedCall(path, message, timeout, /* waitsForEarlierCalls= */ true, callback));
    }
  }

  @Override
  public void sendOneWay(Message message) {
    NodeChannel path = selectPathOf(message);
    path.sendOneWay(path == direct ? message : wrapRequest(message));
  }

  /** Opens the connections that a later request needs, also those of a forwarder. */
  public void connectPath() {
    NodeChannel path = selectPath();
    if (path == direct) {
      direct.connect();
    } else {
      path.sendOneWay(wrapRequest(new GetTime()));
    }
  }

  /** Hedges and expires forwarded requests, and looks for a path to a suspect node. */
  void advanceTick() {
    tick++;
    if (!isSuspect()) {
      provenForwarder = null;
    } else if (needsProbe && pendingProbeCount == 0 && tick >= nextProbeTick) {
      needsProbe = false;
      nextProbeTick = tick + PROBE_INTERVAL_TICKS;
      policy.listForwarders(zone).forEach(this::sendProbe);
    }
    if (pendingCalls.isEmpty()) {
      return;
    }
    for (ForwardedCall call : List.copyOf(pendingCalls)) {
      long silenceStartTick = Math.max(call.startTick, lastAnswerTick);
      boolean isQueued = call.waitsForEarlierCalls && maxAnsweredNumber < call.number;
      if (call.attempts.isClosed() || call.forwarder.isReceivingMessage()) {
        continue;
      }
      if (tick - (isQueued ? silenceStartTick : call.startTick) >= call.timeoutTicks) {
        finishCall(call, createFailure(call.forwarder, "request timed out"));
      } else if (!call.isHedged && tick - silenceStartTick >= HEDGE_TICKS) {
        hedgeCall(call);
      }
    }
  }

  /** Fails the forwarded requests. The direct channel is closed already. */
  void close() {
    for (ForwardedCall call : List.copyOf(pendingCalls)) {
      finishCall(call, createFailure(call.forwarder, "channel is closed"));
    }
  }

  private boolean isSuspect() {
    return !direct.isResponsive() || tick < suspicionEndTick;
  }

  private NodeChannel selectPathOf(Message message) {
    return EncodedRequest.isForwardable(message) ? selectPath() : direct;
  }

  private Forward wrapRequest(Message request) {
    return new Forward(getNodeId(), EncodedRequest.encodeRequest(request));
  }

  private void startCall(ForwardedCall call) {
    pendingCalls.add(call);
    sendAttempt(call, call.forwarder);
  }

  private void hedgeCall(ForwardedCall call) {
    if (call.continuityLossCount != policy.getContinuityLossCount()) {
      return;
    }
    for (NodeChannel spare : policy.listForwarders(zone)) {
      if (spare != call.forwarder
          && spare != direct
          && spare.isResponsive()
          && policy.isConfirmed(spare)) {
        call.isHedged = true;
        sendAttempt(call, spare);
        return;
      }
    }
  }

  private void sendAttempt(ForwardedCall call, NodeChannel forwarder) {
    call.pendingAttemptCount++;
    forwarder.request(
        call.message,
        MAX_ATTEMPT_DURATION,
        call.attempts.openChild(() -> {}),
        response -> handleResponse(call, forwarder, response));
  }

  @SuppressWarnings("ReferenceEquality") // A channel passes its own failure to its requests.
  private void handleResponse(ForwardedCall call, NodeChannel forwarder, Message response) {
    String problem;
    if (response instanceof ForwardFailure failure) {
      suspicionEndTick = tick + SUSPICION_TICKS;
      provenForwarder = provenForwarder == forwarder ? null : provenForwarder;
      problem = failure.description();
    } else if (response instanceof Failure failure && failure == forwarder.getLastFailure()) {
      // The forwarder's refusal of this process must not count as that of the node.
      problem = failure.description();
    } else {
      maxAnsweredNumber = Math.max(maxAnsweredNumber, call.number);
      lastAnswerTick = tick;
      if (forwarder != call.forwarder && call.pendingAttemptCount > 1) {
        policy.handleSlowForwarder(zone, call.forwarder);
      }
      finishCall(call, response);
      return;
    }
    if (--call.pendingAttemptCount == 0) {
      finishCall(call, createFailure(forwarder, problem));
    }
  }

  private void finishCall(ForwardedCall call, Message response) {
    if (pendingCalls.remove(call)) {
      call.attempts.close();
      call.callback.accept(response);
    }
  }

  private void sendProbe(NodeChannel forwarder) {
    if (forwarder != direct && forwarder.isResponsive()) {
      pendingProbeCount++;
      forwarder.request(
          wrapRequest(new GetTime()),
          PROBE_TIMEOUT,
          response -> {
            pendingProbeCount--;
            provenForwarder = response instanceof NodeTime ? forwarder : provenForwarder;
          });
    }
  }

  private Failure createFailure(NodeChannel forwarder, String cause) {
    return Failure.ofUnavailable(getNodeId() + " through " + forwarder.getNodeId() + ": " + cause);
  }
}
