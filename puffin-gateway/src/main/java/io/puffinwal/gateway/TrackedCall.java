package io.puffinwal.gateway;

import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;

/**
 * A call that its {@link CallTracker} can observe and fail. To the service, such a failure looks
 * like a cancellation by the caller. Used only on the call's event loop.
 */
final class TrackedCall<RequestT, ResponseT> extends SimpleForwardingServerCall<RequestT, ResponseT>
    implements CallTracker.Transport {
  private final CallTracker tracker;
  private Listener<RequestT> handler = new Listener<>() {};
  private long requestedMessageCount;
  private boolean isClosed;

  TrackedCall(ServerCall<RequestT, ResponseT> call, CallTracker tracker) {
    super(call);
    this.tracker = tracker;
  }

  Listener<RequestT> startHandler(ServerCallHandler<RequestT, ResponseT> next, Metadata headers) {
    handler = next.startCall(this, headers);
    return new Listener<>() {
      @Override
      public void onMessage(RequestT request) {
        requestedMessageCount--;
        try {
          handler.onMessage(request);
        } catch (StatusRuntimeException e) {
          failCall(
              e.getCause() instanceof InvalidProtocolBufferException cause
                  ? new IllegalArgumentException("The request is malformed: " + cause.getMessage())
                  : e);
        }
        tracker.executeTask(() -> {});
      }

      @Override
      public void onHalfClose() {
        handler.onHalfClose();
      }

      @Override
      public void onReady() {
        handler.onReady();
        tracker.executeTask(() -> {});
      }

      @Override
      public void onCancel() {
        isClosed = true;
        takeHandler().onCancel();
      }

      @Override
      public void onComplete() {
        takeHandler().onComplete();
      }
    };
  }

  @Override
  public boolean isRequestingInput() {
    return requestedMessageCount > 0;
  }

  @Override
  public void failCall(Throwable cause) {
    StatusRuntimeException status = Failures.encodeStatus(cause);
    close(status.getStatus(), status.getTrailers());
    takeHandler().onCancel();
  }

  @Override
  public void request(int messageCount) {
    requestedMessageCount += messageCount;
    super.request(messageCount);
  }

  @Override
  public void sendHeaders(Metadata headers) {
    if (!isClosed) {
      super.sendHeaders(headers);
    }
  }

  @Override
  public void sendMessage(ResponseT response) {
    if (!isClosed) {
      super.sendMessage(response);
    }
  }

  @Override
  public void close(Status status, Metadata trailers) {
    if (!isClosed) {
      isClosed = true;
      super.close(status, trailers);
    }
  }

  /** The handler gets no event after the one for which it is taken. */
  private Listener<RequestT> takeHandler() {
    Listener<RequestT> taken = handler;
    handler = new Listener<>() {};
    return taken;
  }
}
