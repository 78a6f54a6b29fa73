package io.puffinwal.gateway;

import com.google.protobuf.MessageLite;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.Executor;

/** A streaming call that receives one request at a time, when it asks for one. */
abstract class BidirectionalCall<RequestT extends MessageLite, ResponseT>
    extends StreamingCall<ResponseT> implements StreamObserver<RequestT> {
  static final int MAX_REQUEST_BYTES = 4 << 20;

  private boolean isAwaitingRequest;

  BidirectionalCall(StreamObserver<ResponseT> observer, Executor executor) {
    super(observer, executor);
    responses.disableAutoRequest();
  }

  /** Throws {@link IllegalArgumentException} if {@code request} violates the protocol. */
  abstract void handleRequest(RequestT request);

  abstract void handleHalfClose();

  /** Reads another request, unless the caller is not receiving its responses. */
  final void readRequestIfReady() {
    if (!isAwaitingRequest && responses.isReady()) {
      isAwaitingRequest = true;
      responses.request(1);
    }
  }

  @Override
  public final void onNext(RequestT request) {
    executeInput(
        () -> {
          isAwaitingRequest = false;
          if (request.getSerializedSize() > MAX_REQUEST_BYTES) {
            throw new IllegalArgumentException(
                "The request is too large: requestBytes=%d limit=%d"
                    .formatted(request.getSerializedSize(), MAX_REQUEST_BYTES));
          }
          handleRequest(request);
        });
  }

  @Override
  public final void onCompleted() {
    executeInput(this::handleHalfClose);
  }

  /** The cancellation handler ends the call. */
  @Override
  public final void onError(Throwable cause) {}

  private void executeInput(Runnable handler) {
    executeTask(
        () -> {
          if (!hasEnded()) {
            handler.run();
            advanceUnlessEnded();
          }
        });
  }
}
