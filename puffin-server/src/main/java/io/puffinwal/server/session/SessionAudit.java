package io.puffinwal.server.session;

import io.puffinwal.protocol.message.ChangeConsumer;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.QuorumLogRequest;
import io.puffinwal.runtime.Connection;
import io.puffinwal.server.audit.AuditEntry;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Creates the audit entries of one connection. It derives those of denials, operator commands and
 * consumer changes from the requests and responses, so no handler can omit them. Not thread-safe.
 */
public final class SessionAudit {
  /** Bounds the entries of senders that have no rights. A valid request has no longer text. */
  private static final int MAX_TEXT_LENGTH = 1024;

  private final Consumer<AuditEntry> auditLog;
  private final @Nullable String principal;
  private final String address;
  private final Map<Long, Message> pendingChanges = new LinkedHashMap<>();
  private @Nullable Message currentRequest;

  public SessionAudit(Consumer<AuditEntry> auditLog, Connection connection) {
    this(auditLog, connection.getPrincipal(), connection.getRemoteHost());
  }

  private SessionAudit(Consumer<AuditEntry> auditLog, @Nullable String principal, String address) {
    this.auditLog = auditLog;
    this.principal = principal;
    this.address = address;
  }

  /** Returns the audit of a caller whose request this connection has forwarded. */
  SessionAudit createCallerAudit(@Nullable String callerPrincipal, String callerAddress) {
    return new SessionAudit(auditLog, callerPrincipal, callerAddress);
  }

  /** Records {@code event}, where {@code result} is a code of the protocol or {@code "unknown"}. */
  public void recordEvent(String event, Object result, Map<String, ?> details) {
    auditLog.accept(new AuditEntry(event, principal, address, formatName(result), details));
  }

  /** Precedes the handler of {@code request}. */
  void startRequest(long requestId, Message request) {
    currentRequest = request;
    if (request instanceof ChangeConsumer
        || request.getType() == MessageType.RESET_CONSUMERS
        || request.getType().getRequiredRight() == MessageType.Right.ADMIN) {
      abandonRequest(requestId);
      pendingChanges.put(requestId, request);
    }
  }

  /** Follows the handler, which may respond later. */
  void finishHandler() {
    currentRequest = null;
  }

  /** Precedes each response, and with {@code requestId} 0 the refusal of the connection. */
  public void recordResponse(long requestId, Message response) {
    Message change = pendingChanges.isEmpty() ? null : pendingChanges.remove(requestId);
    if (response instanceof Failure failure) {
      if (change != null || failure.code() == Failure.Code.PERMISSION_DENIED) {
        recordFailure(change != null ? change : currentRequest, failure);
      }
    } else if (change != null) {
      recordEvent(getEventName(change), "ok", describeRequest(change));
    }
  }

  /** Records the refusal of {@code request}, or of the connection if that is null. */
  private void recordFailure(@Nullable Message request, Failure failure) {
    Map<String, Object> details = new LinkedHashMap<>();
    if (request != null) {
      details.putAll(describeRequest(request));
    }
    if (failure.code() == Failure.Code.PERMISSION_DENIED) {
      details.replaceAll((_, value) -> abbreviateText(value.toString()));
    }
    details.put("cause", abbreviateText(failure.description()));
    recordEvent(request == null ? "connect" : getEventName(request), failure.code(), details);
  }

  /** A change whose sender no longer waits for it may still take effect. */
  void abandonRequest(long requestId) {
    Message change = pendingChanges.remove(requestId);
    if (change != null) {
      recordEvent(getEventName(change), "unknown", describeRequest(change));
    }
  }

  void abandonAllRequests() {
    List.copyOf(pendingChanges.keySet()).forEach(this::abandonRequest);
  }

  private static String getEventName(Message request) {
    return request.getType() == MessageType.SEAL ? "open" : formatName(request.getType());
  }

  private static Map<String, ?> describeRequest(Message request) {
    return switch (request) {
      case QuorumLogRequest logRequest -> Map.of("log", logRequest.id().name().toString());
      case ChangeConsumer change ->
          Map.of(
              "operation", formatName(change.operation()),
              "consumer", abbreviateText(change.name()),
              "logPrefix", abbreviateText(change.logPrefix()));
      default ->
          request.getType().getRequiredRight() == MessageType.Right.ADMIN
              ? Map.of("request", request.toString())
              : Map.of();
    };
  }

  private static String formatName(Object code) {
    return code.toString().toLowerCase(Locale.ROOT);
  }

  private static String abbreviateText(String text) {
    return text.length() <= MAX_TEXT_LENGTH ? text : text.substring(0, MAX_TEXT_LENGTH) + "...";
  }
}
