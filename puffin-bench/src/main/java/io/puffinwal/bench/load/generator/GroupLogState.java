package io.puffinwal.bench.load.generator;

import io.puffinwal.ownership.LogState;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/** Verifies each record that an owner or a standby applies. */
final class GroupLogState implements LogState {
  /**
   * The time in which this state is served, by {@link System#nanoTime}.
   *
   * @param firstArrival a copy of the first arrival that the log lacks
   */
  record Ownership(
      GroupLogState state,
      long epoch,
      LogArrivals firstArrival,
      long startNanoTime,
      CompletableFuture<Long> stopNanoTime) {}

  private final MemberContext member;
  private final int logIndex;
  private final AccountTable accounts;
  private final CompletableFuture<Long> stopNanoTime = new CompletableFuture<>();

  GroupLogState(MemberContext member, int logIndex) {
    this.member = member;
    this.logIndex = logIndex;
    accounts = new AccountTable(member.plan, logIndex);
  }

  int getLogIndex() {
    return logIndex;
  }

  @Override
  public void applyRecord(long sequence, byte[] payload) {
    ByteBuffer record = ByteBuffer.wrap(payload);
    LogArrivals expected = accounts.getNextArrival();
    if (sequence != expected.getSequence()
        || !member.codec.isIntact(record, logIndex, sequence)
        || PayloadCodec.getScheduledNanos(record) != expected.getTimeNanos()) {
      member.reportViolation(
          logIndex,
          "the record applied at sequence %d is not arrival %d"
              .formatted(sequence, expected.getSequence()));
    }
    accounts.applyArrival();
  }

  @Override
  public void writeSnapshot(DataOutputStream output) throws IOException {
    accounts.writeContent(output);
  }

  @Override
  public void loadSnapshot(DataInputStream input) throws IOException {
    accounts.readContent(input);
  }

  @Override
  public void startServing(io.puffinwal.ownership.OwnedLog log) {
    var firstArrival = new LogArrivals(accounts.getNextArrival());
    member.newOwnerships.add(
        new Ownership(this, log.getEpoch(), firstArrival, System.nanoTime(), stopNanoTime));
  }

  @Override
  public void stopServing() {
    stopNanoTime.complete(System.nanoTime());
  }

  /** Returns true if this state includes every arrival of the run exactly once. */
  boolean isComplete() {
    return accounts.hasSameContent(AccountTable.computeFinalTable(member.plan, logIndex));
  }
}
