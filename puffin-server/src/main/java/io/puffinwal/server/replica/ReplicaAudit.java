package io.puffinwal.server.replica;

import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.Seal;
import io.puffinwal.protocol.metadatalog.MetadataEntryCodec;
import io.puffinwal.server.session.Session;
import java.util.Map;

/** Selects the transitions of replicas that the audit log records. A retry changes nothing. */
final class ReplicaAudit {
  private ReplicaAudit() {}

  /** R9. The refusal of epoch 1 only tells an opener the epoch, so it is no lost race. */
  static void auditSeal(Session session, Seal seal, ReplicaState previous, Result result) {
    if (seal.id().isMetadataLog()
        && seal.reservedEnd() == 0
        && (result == Result.OK ? seal.epoch() > previous.promisedEpoch() : seal.epoch() > 1)) {
      recordEvent(session, "open", result, seal.id(), seal.epoch());
    }
  }

  /** Only a segment's owner truncates it, so the first truncation stands for the later ones. */
  static void auditAppend(
      Session session, Append append, ReplicaState previous, ReplicaState state) {
    QuorumLogId id = append.id();
    if (id.isMetadataLog()) {
      if (MetadataEntryCodec.isDeletionRecord(state.entry())
          && !MetadataEntryCodec.isDeletionRecord(previous.entry())
          && !session.isPeer()) {
        recordEvent(session, "delete", Result.OK, id, append.epoch());
      }
    } else if (previous.position().truncationIndex() <= Position.OWNERSHIP_CHECK
        && state.position().truncationIndex() > Position.OWNERSHIP_CHECK
        && append.epoch() == id.epoch()
        && !session.isPeer()) {
      recordEvent(session, "truncate", Result.OK, id, append.epoch());
    }
  }

  private static void recordEvent(
      Session session, String event, Result result, QuorumLogId id, long epoch) {
    session
        .getAudit()
        .recordEvent(event, result, Map.of("log", id.name().toString(), "epoch", epoch));
  }
}
