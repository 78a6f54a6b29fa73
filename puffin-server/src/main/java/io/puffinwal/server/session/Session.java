package io.puffinwal.server.session;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.server.access.AccessPolicy;
import org.jspecify.annotations.Nullable;

/** An incoming connection that has completed its handshake. */
public interface Session {
  /** Sends {@code response}, unless {@code requestId} is 0 or the session is closed. */
  void respond(long requestId, Message response);

  /** Like {@link #respond}, for a response that the audit log and the metrics already have. */
  void relayResponse(long requestId, Message response);

  /** Sends {@code notice} with request id 0, unless the session is closed. */
  void sendNotice(Message notice);

  /** Returns the authenticated name of the other end, or null on a plaintext connection. */
  @Nullable String getPrincipal();

  /** Returns a positive number that no other session of this process has. */
  long getId();

  TrafficClass getTrafficClass();

  String getRemoteHost();

  AccessPolicy.Rights getRights();

  SessionAudit getAudit();

  /** Returns true if another node opened the connection. */
  boolean isPeer();

  /**
   * Charges a request that outlives its handler to the node's budget, until the returned scope
   * closes. The handler closes it on completion; it also closes when the caller cancels the request
   * or disconnects. Returns null after it has refused the request.
   */
  @Nullable RequestScope openRequest(long requestId, RequestKind kind);

  /** Opens a request of the kind {@link RequestKind#CALL}. */
  default @Nullable RequestScope openRequest(long requestId) {
    return openRequest(requestId, RequestKind.CALL);
  }

  /**
   * Refuses the request and returns false, unless the other end may read every log under {@code
   * prefix}.
   */
  default boolean checkReadRight(long requestId, String prefix) {
    boolean isAllowed;
    try {
      isAllowed =
          getRights()
              .isAllowed(MessageType.Right.READ, prefix.isEmpty() ? null : LogName.of(prefix));
    } catch (IllegalArgumentException e) {
      throw new InvalidRequestException("Invalid prefix: " + e.getMessage());
    }
    if (!isAllowed) {
      respond(
          requestId,
          new Failure(
              Failure.Code.PERMISSION_DENIED,
              "Permission denied: the certificate lacks the right READ for logPrefix=%s. Grant it in the nodes' access rules."
                  .formatted(prefix)));
    }
    return isAllowed;
  }

  /** Charges the unsent responses to {@code group}, from the next response on. */
  void setResponseGroup(SchedulingGroup group);

  /** Sets the one listener that runs whenever {@link #isWritable} changes. */
  void setWritabilityListener(Runnable listener);

  /** Returns true while the other end keeps up with the responses. */
  boolean isWritable();

  boolean isClosed();

  /** Runs {@code listener} when the session closes. */
  void addCloseListener(Runnable listener);
}
