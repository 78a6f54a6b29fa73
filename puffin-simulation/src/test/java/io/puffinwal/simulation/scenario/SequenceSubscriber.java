package io.puffinwal.simulation.scenario;

import io.puffinwal.client.LogRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Flow;

/** Has unbounded demand, and stores the sequence of each record, or -1 for a failure. */
class SequenceSubscriber implements Flow.Subscriber<List<LogRecord>> {
  final List<Long> sequences = new ArrayList<>();

  @Override
  public void onSubscribe(Flow.Subscription subscription) {
    subscription.request(Long.MAX_VALUE);
  }

  @Override
  public void onNext(List<LogRecord> page) {
    page.forEach(record -> sequences.add(record.sequence()));
  }

  @Override
  public void onError(Throwable failure) {
    sequences.add(-1L);
  }

  @Override
  public void onComplete() {}
}
