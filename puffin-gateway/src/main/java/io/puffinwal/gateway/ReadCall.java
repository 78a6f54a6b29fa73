package io.puffinwal.gateway;

import io.grpc.stub.StreamObserver;
import io.puffinwal.client.LogRecord;
import io.puffinwal.gateway.v1.LogPage;
import java.util.List;
import java.util.concurrent.Flow;
import org.jspecify.annotations.Nullable;

/** One {@code ReadRecords} call. It asks for a page only when it has sent the previous one. */
final class ReadCall extends StreamingCall<LogPage> implements Flow.Subscriber<List<LogRecord>> {
  private final String logName;
  private final MessageQueue<LogPage> pages = new MessageQueue<>(LogPage::getRecordsCount);
  private Flow.@Nullable Subscription subscription;
  private boolean isAwaitingPage;

  /** Ends the call as the stream has ended, once {@link #pages} are sent. */
  private @Nullable Runnable endCall;

  ReadCall(StreamObserver<LogPage> observer, String logName) {
    super(observer);
    this.logName = logName;
  }

  @Override
  public void onSubscribe(Flow.Subscription newSubscription) {
    tracker.executeTask(
        () -> {
          subscription = newSubscription;
          if (hasEnded()) {
            newSubscription.cancel();
          }
          advanceUnlessEnded();
        });
  }

  @Override
  public void onNext(List<LogRecord> records) {
    tracker.executePacedTask(
        () -> {
          isAwaitingPage = false;
          if (!hasEnded()) {
            Events.encodePages(logName, records).forEach(pages::addMessage);
            advanceCall();
          }
        });
  }

  @Override
  public void onError(Throwable cause) {
    endAfterPages(() -> tracker.failCall(cause));
  }

  @Override
  public void onComplete() {
    endAfterPages(this::completeCall);
  }

  @Override
  void advanceCall() {
    while (responses.isReady() && !pages.isEmpty()) {
      responses.onNext(pages.removeMessage());
    }
    if (!pages.isEmpty()) {
      return;
    }
    if (endCall != null) {
      endCall.run();
    } else if (subscription != null && !isAwaitingPage && responses.isReady()) {
      isAwaitingPage = true;
      subscription.request(1);
    }
  }

  @Override
  public long getHeldBytes() {
    return pages.getHeldBytes();
  }

  @Override
  void releaseResources() {
    pages.clearMessages();
    if (subscription != null) {
      subscription.cancel();
    }
  }

  private void endAfterPages(Runnable action) {
    tracker.executePacedTask(
        () -> {
          endCall = action;
          advanceUnlessEnded();
        });
  }
}
