package io.puffinwal.bench.load.floor;

import io.puffinwal.bench.load.result.Percentiles;
import java.io.IOException;
import java.time.Duration;
import org.HdrHistogram.Histogram;

/** Times a blocking operation that runs back to back. */
final class OperationTimer {
  interface Operation {
    void runOperation(long ordinal) throws IOException;
  }

  private OperationTimer() {}

  static Percentiles timeOperations(Duration duration, Operation operation) throws IOException {
    var micros = new Histogram(3);
    long endNanoTime = System.nanoTime() + duration.toNanos();
    do {
      long startNanoTime = System.nanoTime();
      operation.runOperation(micros.getTotalCount());
      micros.recordValue(Math.ceilDiv(System.nanoTime() - startNanoTime, 1000));
    } while (System.nanoTime() - endNanoTime < 0);
    return Percentiles.fromHistogram(micros);
  }
}
