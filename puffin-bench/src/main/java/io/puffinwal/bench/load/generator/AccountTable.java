package io.puffinwal.bench.load.generator;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The content of a log's state: balances, of which each arrival changes one. Not thread-safe. */
final class AccountTable {
  private final LogArrivals nextArrival;
  private final long[] balances;

  AccountTable(RunPlan plan, int logIndex) {
    nextArrival = new LogArrivals(plan, logIndex);
    balances = new long[(int) (plan.getWorkload().group.stateSize / Long.BYTES)];
  }

  /** Returns the table after all arrivals, without reading the log. */
  static AccountTable computeFinalTable(RunPlan plan, int logIndex) {
    var table = new AccountTable(plan, logIndex);
    while (!table.nextArrival.isExhausted()) {
      table.applyArrival();
    }
    return table;
  }

  /** The caller must not move the result. */
  LogArrivals getNextArrival() {
    return nextArrival;
  }

  void applyArrival() {
    long hash = nextArrival.getHash();
    balances[Math.floorMod(hash, balances.length)] += hash;
    nextArrival.advanceCursor();
  }

  boolean hasSameContent(AccountTable other) {
    return nextArrival.getSequence() == other.nextArrival.getSequence()
        && Arrays.equals(balances, other.balances);
  }

  void writeContent(DataOutputStream output) throws IOException {
    output.writeLong(nextArrival.getSequence());
    output.writeLong(nextArrival.getTimeNanos());
    ByteBuffer bytes = ByteBuffer.allocate(balances.length * Long.BYTES);
    bytes.asLongBuffer().put(balances);
    output.write(bytes.array());
  }

  void readContent(DataInputStream input) throws IOException {
    nextArrival.setPosition(input.readLong(), input.readLong());
    ByteBuffer.wrap(input.readAllBytes()).asLongBuffer().get(balances);
  }
}
