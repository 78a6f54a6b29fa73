package io.puffinwal.simulation.ownership;

import io.puffinwal.ownership.LogState;
import io.puffinwal.ownership.OwnedLog;
import io.puffinwal.simulation.runtime.Violation.Invariant;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;

/** A digest of a log's records, which reports each callback to the oracle. */
final class CheckedState implements LogState {
  /** The callbacks that a test can make throw. */
  enum StateMethod {
    APPLY_RECORD,
    WRITE_SNAPSHOT,
    LOAD_SNAPSHOT,
    START_SERVING,
    STOP_SERVING,
    CLOSE,
    CREATE_STATE
  }

  private enum Phase {
    NEW,
    FOLLOWING,
    SERVING,
    STOPPED,
    CLOSED
  }

  private final SimulatedMember member;
  private final String logName;
  private final GroupOracle.History history;
  private Phase phase = Phase.NEW;
  private long endSequence;
  private long digest;
  private boolean isInsideBatch;

  CheckedState(SimulatedMember member, String logName, GroupOracle.History history) {
    this.member = member;
    this.logName = logName;
    this.history = history;
    history.check(
        member.logNames.contains(logName), Invariant.SINGLE_OWNER, "is not listed by " + member);
    member.injectFailure(StateMethod.CREATE_STATE, logName);
    member.openStateCount++;
  }

  /** Returns the end of the state, as a request sees it. */
  long readEndSequence() {
    checkPhase(EnumSet.of(Phase.SERVING, Phase.STOPPED), "a request");
    history.checkState(endSequence, digest);
    return endSequence;
  }

  @Override
  public void applyRecord(long sequence, byte[] payload) {
    checkPhase(EnumSet.range(Phase.NEW, Phase.SERVING), "applyRecord");
    history.check(sequence == endSequence, Invariant.SEQUENCE_ORDER, "skips or repeats a record");
    long requestId = ByteBuffer.wrap(payload).getLong();
    history.checkRecord(sequence, requestId);
    member.injectFailure(StateMethod.APPLY_RECORD, logName);
    phase = phase == Phase.NEW ? Phase.FOLLOWING : phase;
    endSequence++;
    member.appliedBytes += payload.length;
    isInsideBatch = ByteBuffer.wrap(payload).getInt(Long.BYTES) > 0;
    digest = GroupOracle.extendDigest(digest, requestId);
  }

  @Override
  public void writeSnapshot(DataOutputStream output) throws IOException {
    checkPhase(EnumSet.of(Phase.SERVING), "writeSnapshot");
    output.writeLong(endSequence);
    member.injectFailure(StateMethod.WRITE_SNAPSHOT, logName);
    output.write(createPadding());
    output.writeLong(digest);
  }

  @Override
  public void loadSnapshot(DataInputStream input) throws IOException {
    checkPhase(EnumSet.of(Phase.NEW), "loadSnapshot");
    member.injectFailure(StateMethod.LOAD_SNAPSHOT, logName);
    phase = Phase.FOLLOWING;
    endSequence = input.readLong();
    byte[] padding = createPadding();
    history.check(
        Arrays.equals(padding, input.readNBytes(padding.length)),
        Invariant.RECORD_IDENTITY,
        "has a snapshot with parts of another");
    digest = input.readLong();
    history.checkState(endSequence, digest);
    member.loadedSnapshotCount++;
  }

  @Override
  public void startServing(OwnedLog log) {
    checkPhase(EnumSet.of(Phase.NEW, Phase.FOLLOWING), "startServing");
    phase = Phase.SERVING;
    history.checkOwnership(log.getEpoch());
    member.injectFailure(StateMethod.START_SERVING, logName);
  }

  @Override
  public void stopServing() {
    checkPhase(EnumSet.of(Phase.SERVING), "stopServing");
    phase = Phase.STOPPED;
    history.recordStop();
    member.injectFailure(StateMethod.STOP_SERVING, logName);
  }

  @Override
  public void close() {
    checkPhase(EnumSet.of(Phase.NEW, Phase.FOLLOWING, Phase.STOPPED), "close");
    phase = Phase.CLOSED;
    member.openStateCount--;
    member.injectFailure(StateMethod.CLOSE, logName);
  }

  private byte[] createPadding() {
    byte[] padding = new byte[member.simulation.snapshotPaddingBytes];
    Arrays.fill(padding, (byte) endSequence);
    return padding;
  }

  private void checkPhase(Set<Phase> expectedPhases, String call) {
    // Only a state that has thrown is stopped inside a batch.
    history.check(
        !isInsideBatch || Set.of("applyRecord", "stopServing", "close").contains(call),
        Invariant.SEQUENCE_ORDER,
        "gets " + call + " inside a batch on " + member);
    history.check(
        expectedPhases.contains(phase),
        Invariant.NO_UNEXPECTED_ERROR,
        "gets " + call + " in phase " + phase + " on " + member);
  }
}
