package io.puffinwal.gateway;

import com.google.common.collect.Lists;
import com.google.protobuf.MessageLite;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** A call that streams one list, which may exceed the size of a response. */
final class ListCall<ResponseT extends MessageLite> extends StreamingCall<ResponseT> {
  private static final int ELEMENTS_PER_RESPONSE = 1000;

  /** An estimate of the client's memory for a listing in progress. */
  private static final long LISTING_BYTES = 4 << 20;

  private final MessageQueue<ResponseT> parts = new MessageQueue<>(_ -> ELEMENTS_PER_RESPONSE);
  private boolean isListed;

  ListCall(StreamObserver<ResponseT> observer) {
    super(observer);
  }

  <T> void startListing(
      Supplier<CompletableFuture<List<T>>> operation, Function<List<T>, ResponseT> encodePart) {
    tracker.runOperation(
        operation,
        (elements, failure) -> {
          isListed = true;
          if (failure != null) {
            tracker.failCall(failure);
          } else if (!hasEnded()) {
            Lists.partition(elements, ELEMENTS_PER_RESPONSE)
                .forEach(part -> parts.addMessage(encodePart.apply(part)));
            advanceCall();
          }
        });
  }

  @Override
  public long getHeldBytes() {
    return isListed ? parts.getHeldBytes() : LISTING_BYTES;
  }

  @Override
  void advanceCall() {
    while (responses.isReady() && !parts.isEmpty()) {
      responses.onNext(parts.removeMessage());
    }
    if (isListed && parts.isEmpty()) {
      completeCall();
    }
  }

  @Override
  void releaseResources() {
    parts.clearMessages();
  }
}
