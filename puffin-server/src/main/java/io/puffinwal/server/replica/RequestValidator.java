package io.puffinwal.server.replica;

import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.QuorumLogRequest;
import io.puffinwal.protocol.message.Seal;
import io.puffinwal.protocol.metadatalog.MetadataEntryCodec;
import io.puffinwal.server.session.InvalidRequestException;
import io.puffinwal.server.session.Session;

/** Refuses requests that no correct client sends, before they can break a replica's invariants. */
final class RequestValidator {
  private RequestValidator() {}

  static void validateSeal(Seal seal) {
    check(seal.epoch() > seal.id().epoch(), "epoch must exceed the creating epoch", seal);
    if (seal.reservedEnd() == 0) {
      check(seal.ownerId() != ReplicaState.NO_OWNER, "ownerId must not be 0", seal);
    } else {
      check(seal.id().isMetadataLog(), "reservedEnd must be 0 for a segment", seal);
      check(seal.reservedEnd() <= Limits.MAX_RECORD_COUNT, "reservedEnd is too large", seal);
    }
  }

  static void validateAppend(Append append) {
    QuorumLogId id = append.id();
    RecordBatch records = append.records();
    check(append.epoch() >= Math.max(1, id.epoch()), "epoch is below the creating epoch", append);
    check(
        append.commit().epoch() <= append.epoch() && append.commit().end() <= records.getEndIndex(),
        "commit is beyond the appended position",
        append);
    check(!id.isMetadataLog() || records.count() == 1, "a metadata log takes one record", append);
    check(records.getEndIndex() <= Limits.MAX_RECORD_COUNT, "index is too large", append);
    validateTruncation(append, append.getPosition());
    check(records.isIntact(id), "record checksum mismatch", append);
    check(!records.endsInsideBatch(id), "the last record does not end its batch", append);
  }

  static void validateCommit(QuorumLogRequest request, ReplicaState state, Position commit) {
    check(commit.end() <= Limits.MAX_RECORD_COUNT, "commit is too large", request);
    validateTruncation(request, commit);
    check(
        !commit.withoutTruncation().isAfter(state.commit())
            || !(ConflictRules.omitsCommit(commit, state.commit())
                || ConflictRules.omitsCommit(state.position(), commit)),
        "commit contradicts the replica's log",
        request);
  }

  private static void validateTruncation(QuorumLogRequest request, Position position) {
    check(
        position.truncationIndex()
            <= (request.id().isMetadataLog() ? Position.NO_TRUNCATION : position.end()),
        "truncationIndex is beyond the end",
        request);
  }

  /**
   * R22: a new entry overwrites the stored one, which may be the only evidence of another history.
   */
  static void validateEntry(Append append, ReplicaState state) {
    ReplicaState appended =
        ReplicaRules.applyAppend(ReplicaState.EMPTY, append, index -> index).state();
    check(
        !ConflictRules.areContradictory(append.id(), state, appended),
        "entry contradicts the replica's entry",
        append);
  }

  /** Other principals decode a log's entry, in listings and consumers. */
  static void validateEntryFormat(Append append, int partitionCount) {
    try {
      MetadataEntryCodec.decode(append.records().copyPayloads().getFirst(), partitionCount);
    } catch (MalformedDataException e) {
      check(false, String.valueOf(e.getMessage()), append);
    }
  }

  /** A listing pages by name, so a name must have only one metadata log. */
  static void validateId(QuorumLogRequest request, int partitionCount) {
    QuorumLogId id = request.id();
    check(
        !id.isMetadataLog() || id.equals(QuorumLogId.ofMetadataLog(id.name(), partitionCount)),
        "not the metadata log of this name",
        request);
  }

  /**
   * Returns true if {@code id} is a segment of {@code partition} whose log the session may write.
   */
  static boolean mayWriteSegment(Session session, int partition, QuorumLogId id) {
    return id.partition() == partition
        && !id.isMetadataLog()
        && session.getRights().isAllowed(MessageType.Right.WRITE, id.name());
  }

  static void validateSegment(QuorumLogRequest request) {
    check(!request.id().isMetadataLog(), "not applicable to a metadata log", request);
  }

  private static void check(boolean isValid, String problem, Message request) {
    if (!isValid) {
      throw new InvalidRequestException("Invalid request, " + problem + ": " + request);
    }
  }
}
