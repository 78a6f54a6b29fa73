package io.puffinwal.gateway;

import io.grpc.stub.StreamObserver;

/** A streaming call that receives one request at a time, when it asks for one. */
abstract class BidirectionalCall<RequestT, ResponseT> extends StreamingCall<ResponseT>
    implements StreamObserver<RequestT> {
  private boolean isAwaitingRequest;

  BidirectionalCall(StreamObserver<ResponseT> observer) {
    super(observer);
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
    tracker.executeTask(
        () -> {
          if (!hasEnded()) {
            handler.run();
            advanceUnlessEnded();
          }
        });
  }
}
