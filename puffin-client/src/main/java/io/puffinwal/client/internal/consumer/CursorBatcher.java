package io.puffinwal.client.internal.consumer;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.StoreCursorBatch;
import io.puffinwal.protocol.message.StoreCursorBatchResponse;
import io.puffinwal.protocol.message.StoreCursors;
import io.puffinwal.runtime.rpc.CallChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Combines the cursor requests that one task sends to the same node. Each partition still counts
 * its own quorum. Not thread-safe.
 */
final class CursorBatcher {
  private static final class Batch {
    final List<StoreCursors> requests = new ArrayList<>();
    final List<Consumer<Message>> callbacks = new ArrayList<>();
    int cursorCount;
    Duration timeout = Duration.ZERO;
  }

  private final ClusterView cluster;
  private final Map<CallChannel, Batch> batchByChannel = new LinkedHashMap<>();

  CursorBatcher(ClusterView cluster) {
    this.cluster = cluster;
  }

  /** Like {@link CallChannel#requestInOrder}. {@code request} must have a cursor. */
  void sendRequest(
      CallChannel channel, StoreCursors request, Duration timeout, Consumer<Message> callback) {
    if (cluster.getState().featureLevel() < Release.RELEASE_040_FEATURE_LEVEL) {
      channel.requestInOrder(request, timeout, callback);
      return;
    }
    if (batchByChannel.isEmpty()) {
      cluster.getLoop().execute(this::flushBatches);
    }
    Batch batch = batchByChannel.computeIfAbsent(channel, key -> new Batch());
    if (batch.cursorCount + request.cursors().size() > StoreCursorBatch.MAX_CURSOR_COUNT) {
      sendBatch(channel, batch);
      batch = new Batch();
      batchByChannel.put(channel, batch);
    }
    batch.requests.add(request);
    batch.callbacks.add(callback);
    batch.cursorCount += request.cursors().size();
    batch.timeout = timeout.compareTo(batch.timeout) > 0 ? timeout : batch.timeout;
  }

  private void flushBatches() {
    batchByChannel.forEach(CursorBatcher::sendBatch);
    batchByChannel.clear();
  }

  private static void sendBatch(CallChannel channel, Batch batch) {
    if (batch.requests.size() == 1) {
      channel.requestInOrder(batch.requests.get(0), batch.timeout, batch.callbacks.get(0));
    } else {
      channel.requestInOrder(
          new StoreCursorBatch(batch.requests),
          batch.timeout,
          response -> passAnswers(batch, response));
    }
  }

  private static void passAnswers(Batch batch, Message response) {
    if (response instanceof StoreCursorBatchResponse results
        && results.answers().size() == batch.callbacks.size()) {
      for (int index = 0; index < batch.callbacks.size(); index++) {
        batch.callbacks.get(index).accept(results.answers().get(index).getMessage());
      }
    } else {
      Message failure =
          response instanceof Failure
              ? response
              : Failure.ofUnavailable(
                  "invalid answer to a cursor batch: type=" + response.getType());
      batch.callbacks.forEach(callback -> callback.accept(failure));
    }
  }
}
