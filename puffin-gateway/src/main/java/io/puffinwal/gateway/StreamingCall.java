package io.puffinwal.gateway;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;

/** The response side of a streaming call. Used only in the tasks of its {@link #tracker}. */
abstract class StreamingCall<ResponseT> implements CallTracker.Handler {
  /** A response takes no further element once it has this size, so it stays below 4 MiB. */
  static final int TARGET_RESPONSE_BYTES = 1 << 20;

  final CallTracker tracker = CallTracker.getCurrentTracker();
  final ServerCallStreamObserver<ResponseT> responses;

  private boolean hasEnded;

  StreamingCall(StreamObserver<ResponseT> observer) {
    responses = (ServerCallStreamObserver<ResponseT>) observer;
    responses.setOnReadyHandler(() -> tracker.executeTask(this::advanceUnlessEnded));
    responses.setOnCancelHandler(() -> tracker.executeTask(this::markEnded));
    tracker.setHandler(this);
  }

  /** Sends what the transport has room for, and asks for further input if nothing is waiting. */
  abstract void advanceCall();

  /** Runs once, when the call has ended for any reason. */
  abstract void releaseResources();

  @Override
  public boolean reduceMemory(Throwable cause) {
    return false;
  }

  @Override
  public void drainCall(Throwable cause) {
    tracker.failCall(cause);
  }

  final boolean hasEnded() {
    return hasEnded;
  }

  final void advanceUnlessEnded() {
    if (!hasEnded()) {
      advanceCall();
    }
  }

  final void completeCall() {
    markEnded();
    responses.onCompleted();
  }

  private void markEnded() {
    if (!hasEnded) {
      hasEnded = true;
      releaseResources();
    }
  }
}
