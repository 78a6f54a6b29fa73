package io.puffinwal.server.session;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.QuorumLogRequest;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Authorizes each request and passes it to the handler of its type. */
public final class Dispatcher {
  /** A {@link RequestHandler} for one message class. */
  public interface TypedHandler<T extends Message> {
    void handleRequest(Session session, long requestId, T request);
  }

  private final Map<MessageType, RequestHandler> handlers = new EnumMap<>(MessageType.class);
  private final Consumer<Failure.Code> onFailure;

  public Dispatcher(Consumer<Failure.Code> onFailure) {
    this.onFailure = onFailure;
  }

  public void register(MessageType type, RequestHandler handler) {
    if (handlers.put(type, handler) != null) {
      throw new IllegalStateException("Message type has two handlers: type=" + type);
    }
  }

  public <T extends Message> void register(
      MessageType type, Class<T> requestClass, TypedHandler<T> handler) {
    register(
        type,
        (session, requestId, request) ->
            handler.handleRequest(session, requestId, requestClass.cast(request)));
  }

  /** Precedes the registered handler of {@code type} with a check that may refuse a request. */
  public void addAdmissionCheck(MessageType type, Function<Message, @Nullable Failure> check) {
    RequestHandler handler = Objects.requireNonNull(handlers.get(type));
    handlers.put(
        type,
        (session, requestId, request) -> {
          Failure refusal = check.apply(request);
          if (refusal == null) {
            handler.handleRequest(session, requestId, request);
          } else {
            refuse(session, requestId, refusal.code(), refusal.description());
          }
        });
  }

  /**
   * Lets {@code scheduler} decide when the registered handler of {@code type} runs. The requests of
   * that type must not refer to a receive buffer.
   */
  public void deferRequests(MessageType type, BiConsumer<QuorumLogId, Runnable> scheduler) {
    RequestHandler handler = Objects.requireNonNull(handlers.get(type));
    handlers.put(
        type,
        (session, requestId, request) ->
            scheduler.accept(
                ((QuorumLogRequest) request).id(),
                () -> callHandler(handler, session, requestId, request)));
  }

  void dispatch(Session session, long requestId, Message request) {
    MessageType type = request.getType();
    RequestHandler handler = handlers.get(type);
    LogName name = request instanceof QuorumLogRequest logRequest ? logRequest.id().name() : null;
    if (handler == null) {
      refuse(session, requestId, Failure.Code.INVALID_REQUEST, "Not a request: type=" + type);
    } else if (!session.getRights().isAllowed(type.getRequiredRight(), name)) {
      refuse(
          session,
          requestId,
          Failure.Code.PERMISSION_DENIED,
          "Permission denied: the certificate lacks the right %s. Grant it in the nodes' access rules."
              .formatted(describeRight(type.getRequiredRight(), name)));
    } else {
      callHandler(handler, session, requestId, request);
    }
  }

  private static String describeRight(MessageType.Right right, @Nullable LogName name) {
    return right + (name == null ? "" : " for log=" + name);
  }

  private void callHandler(
      RequestHandler handler, Session session, long requestId, Message request) {
    try {
      handler.handleRequest(session, requestId, request);
    } catch (InvalidRequestException e) {
      refuse(session, requestId, Failure.Code.INVALID_REQUEST, String.valueOf(e.getMessage()));
    }
  }

  void countFailure(Failure.Code code) {
    onFailure.accept(code);
  }

  private static void refuse(
      Session session, long requestId, Failure.Code code, String description) {
    session.respond(requestId, new Failure(code, description));
  }
}
