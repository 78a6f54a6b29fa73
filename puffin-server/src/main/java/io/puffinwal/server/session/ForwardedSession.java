package io.puffinwal.server.session;

import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.message.EncodedRequest;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.ForwardedRequest;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.server.access.AccessPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The caller of one forwarded request, as handlers see it. It has the caller's rights under this
 * node's access rules and the caller's audit identity, and never those of the forwarder. It ends
 * with its request. Not thread-safe.
 */
final class ForwardedSession implements Session {
  private final Session forwarder;
  private final ForwardedRequest envelope;
  private final Dispatcher dispatcher;
  private final AccessPolicy.Rights rights;
  private final SessionAudit audit;
  private final List<Runnable> closeListeners = new ArrayList<>(0);

  private ForwardedSession(
      Session forwarder, ForwardedRequest envelope, Dispatcher dispatcher, AccessPolicy policy) {
    this.forwarder = forwarder;
    this.envelope = envelope;
    this.dispatcher = dispatcher;
    rights = policy.getRights(getPrincipal());
    audit = forwarder.getAudit().createCallerAudit(getPrincipal(), envelope.host());
  }

  /** Executes the request of {@code envelope}, whose sender has the right {@code PEER}. */
  static void executeRequest(
      Session forwarder,
      long requestId,
      ForwardedRequest envelope,
      Dispatcher dispatcher,
      AccessPolicy policy,
      Set<String> registeredNodeIds) {
    Message request = decodeRequest(envelope.request());
    var session = new ForwardedSession(forwarder, envelope, dispatcher, policy);
    String principal = session.getPrincipal();
    session.audit.startRequest(requestId, request);
    // These are the checks of a handshake.
    if (policy.isUnregisteredNode(principal, registeredNodeIds)) {
      session.refuseCaller(requestId, AccessPolicy.describeUnregisteredNode(principal));
    } else if (!session.rights.isAllowed(MessageType.Right.CONNECT, null)) {
      session.refuseCaller(requestId, AccessPolicy.describeMissingRule(principal));
    } else {
      dispatcher.dispatch(session, requestId, request);
    }
    session.audit.finishHandler();
  }

  private static Message decodeRequest(EncodedRequest encoded) {
    Message request;
    try {
      request = encoded.decodeRequest();
    } catch (MalformedDataException e) {
      throw new InvalidRequestException("Malformed forwarded request: " + e.getMessage());
    }
    if (!EncodedRequest.isForwardable(request)) {
      throw new InvalidRequestException("Request cannot be forwarded: type=" + request.getType());
    }
    return request;
  }

  private void refuseCaller(long requestId, String description) {
    respond(requestId, new Failure(Failure.Code.PERMISSION_DENIED, description));
  }

  @Override
  public void respond(long requestId, Message response) {
    if (response instanceof Failure failure) {
      dispatcher.countFailure(failure.code());
    }
    audit.recordResponse(requestId, response);
    relayResponse(requestId, response);
  }

  @Override
  public void relayResponse(long requestId, Message response) {
    forwarder.relayResponse(requestId, response);
    runCloseListeners();
  }

  @Override
  public @Nullable RequestScope openRequest(long requestId, RequestKind kind) {
    RequestScope scope = forwarder.openRequest(requestId, kind);
    if (scope != null) {
      scope.openChild(this::runCloseListeners);
    }
    return scope;
  }

  private void runCloseListeners() {
    while (!closeListeners.isEmpty()) {
      closeListeners.remove(closeListeners.size() - 1).run();
    }
  }

  @Override
  public void addCloseListener(Runnable listener) {
    closeListeners.add(listener);
  }

  /** Discards {@code notice}, because a forwarder relays only responses. */
  @Override
  public void sendNotice(Message notice) {}

  @Override
  public @Nullable String getPrincipal() {
    return envelope.hasPrincipal() ? envelope.principal() : null;
  }

  @Override
  public long getId() {
    return forwarder.getId();
  }

  @Override
  public TrafficClass getTrafficClass() {
    return TrafficClass.CONTROL;
  }

  @Override
  public String getRemoteHost() {
    return envelope.host();
  }

  @Override
  public AccessPolicy.Rights getRights() {
    return rights;
  }

  @Override
  public SessionAudit getAudit() {
    return audit;
  }

  @Override
  public boolean isPeer() {
    return envelope.isPeer() && rights.isAllowed(MessageType.Right.PEER, null);
  }

  @Override
  public void setResponseGroup(SchedulingGroup group) {
    forwarder.setResponseGroup(group);
  }

  @Override
  public void setWritabilityListener(Runnable listener) {}

  /** This session has no earlier response. The node's buffer budget bounds those of all callers. */
  @Override
  public boolean isWritable() {
    return true;
  }

  @Override
  public boolean isClosed() {
    return forwarder.isClosed();
  }
}
