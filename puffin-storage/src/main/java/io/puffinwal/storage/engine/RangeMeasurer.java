package io.puffinwal.storage.engine;

import io.puffinwal.storage.MeasurementPrecision;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Queues {@link RangeMeasurement}s, and runs one batch at a time. Used only on the event loop. */
final class RangeMeasurer {
  private static final int MAX_BATCH_REQUEST_COUNT = 32;

  /** Bounds the index nodes that one exact measurement loads in a task. */
  private static final int MAX_EXACT_RECORD_COUNT = 16_384;

  private record Request(
      IndexedLog log,
      long startIndex,
      long endIndex,
      MeasurementPrecision precision,
      Consumer<RangeMeasurement> callback) {}

  private final StoreContext context;
  private final ArrayDeque<Request> requests = new ArrayDeque<>();
  private boolean isRunning;

  RangeMeasurer(StoreContext context) {
    this.context = context;
  }

  /** As {@link io.puffinwal.storage.LogStore#measureRecords}. */
  void measureRecords(
      IndexedLog log,
      long startIndex,
      long endIndex,
      MeasurementPrecision precision,
      LongConsumer callback) {
    measureRemainder(log, startIndex, endIndex, precision, 0, callback);
  }

  private void measureRemainder(
      IndexedLog log,
      long startIndex,
      long endIndex,
      MeasurementPrecision precision,
      long previousBytes,
      LongConsumer callback) {
    long firstIndex = Math.min(log.findStoredIndex(startIndex), endIndex);
    long nextIndex =
        precision == MeasurementPrecision.EXACT
            ? firstIndex + Math.min(endIndex - firstIndex, MAX_EXACT_RECORD_COUNT)
            : endIndex;
    submitMeasurement(
        log,
        firstIndex,
        nextIndex,
        precision,
        measurement -> {
          long totalBytes = previousBytes + measurement.getRecordBytes();
          if (log.findStoredIndex(nextIndex) >= endIndex) {
            callback.accept(totalBytes);
          } else {
            measureRemainder(log, nextIndex, endIndex, precision, totalBytes, callback);
          }
        });
  }

  /** {@code callback} runs later, after the measurement's findings have been reported. */
  void submitMeasurement(
      IndexedLog log,
      long startIndex,
      long endIndex,
      MeasurementPrecision precision,
      Consumer<RangeMeasurement> callback) {
    requests.add(new Request(log, startIndex, endIndex, precision, callback));
    scheduleBatch();
  }

  private void scheduleBatch() {
    if (!isRunning && !requests.isEmpty()) {
      isRunning = true;
      context.executeStep(this::startBatch);
    }
  }

  private void startBatch() {
    List<Request> batch = new ArrayList<>();
    List<RangeMeasurement> measurements = new ArrayList<>();
    while (!requests.isEmpty() && batch.size() < MAX_BATCH_REQUEST_COUNT) {
      Request request = requests.remove();
      batch.add(request);
      measurements.add(
          new RangeMeasurement(
              request.log(), request.startIndex(), request.endIndex(), request.precision()));
    }
    long releaseCount = context.streams().pool().getReleaseCount();
    context
        .tasks()
        .runTask(
            () -> {
              RangeMeasurement.performMeasurements(measurements, context.reader());
              return measurements;
            },
            _ -> finishBatch(batch, measurements, releaseCount));
  }

  private void finishBatch(
      List<Request> batch, List<RangeMeasurement> measurements, long releaseCount) {
    for (int index = 0; index < batch.size(); index++) {
      Request request = batch.get(index);
      RangeMeasurement measurement = measurements.get(index);
      if (measurement.isStale(releaseCount != context.streams().pool().getReleaseCount())) {
        requests.add(request);
      } else {
        measurement.findings.reportTo(context.damageHandler(), request.log());
        request.callback().accept(measurement);
      }
    }
    isRunning = false;
    scheduleBatch();
  }
}
