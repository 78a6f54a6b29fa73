package io.puffinwal.cli.export;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One line of an export, which is a JSON object. A {@link RecordLine} has its fields at the top
 * level. Every other line has one field that names its type, such as {@code header}, so only
 * records have a top-level {@code log}.
 *
 * <p>The header is first and the trailer last. A consumer precedes its cursors, and the records of
 * one log are consecutive.
 */
public sealed interface ExportLine {
  /**
   * Describes the source.
   *
   * @param formatVersion raised by a change that a reader must not ignore
   * @param logPrefix the export has only the logs whose names start with it
   * @param nodeIds the nodes whose directories were read
   * @param lastRecordTime the greatest timestamp in those directories in ISO 8601, or null. Older
   *     copies of all directories show only in this value
   */
  record Header(
      @JsonProperty(required = true) int formatVersion,
      UUID clusterId,
      String logPrefix,
      List<String> nodeIds,
      @JsonSetter(nulls = Nulls.SET) @Nullable String lastRecordTime)
      implements ExportLine {
    public static final int FORMAT_VERSION = 1;

    /** That of an export in which a consumer has a flag, which release 0.4.0 would ignore. */
    public static final int FORMAT_VERSION_WITH_FLAGS = 2;
  }

  /**
   * A registration.
   *
   * @param principal its owner, or empty
   * @param includesInternalLogs like {@code exemptFromCap}, absent in an export of version 0.4.0
   */
  record ConsumerLine(
      String name,
      String logPrefix,
      String principal,
      boolean expired,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean includesInternalLogs,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean exemptFromCap)
      implements ExportLine {}

  /** The first {@code sequence} of {@code log} that {@code consumer} has not committed. */
  record CursorLine(String consumer, String log, long sequence) implements ExportLine {}

  /**
   * A record, or the end of a log without readable records.
   *
   * @param sequence null if no given directory has a metadata entry that lists the segment
   * @param lastEpoch the last epoch in the log's metadata entry or reservation, which may have no
   *     record; 0 if no given directory has an entry, and absent in an export of version 0.3.0
   * @param tokenOffset the amount by which the log's epochs exceed its fencing tokens; absent if 0
   * @param index the record's offset in the segment
   * @param committed false if these disks do not prove a commit; it may still have been
   *     acknowledged
   * @param truncated true if the record is below the log's truncation point, but not yet released
   * @param deleted true in the only line of a deleted log, which has its end sequence
   * @param timestampMillis 0 if the record has none
   * @param batchIndex the record's index in its atomic batch; absent if 0
   * @param batchSize the number of records in that batch; 0 and absent for a single record
   * @param payloadBase64 null in the last line of a log without readable records, which has its end
   *     sequence
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record RecordLine(
      @JsonProperty(required = true) String log,
      @JsonProperty(required = true) @Nullable Long sequence,
      long epoch,
      long lastEpoch,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long tokenOffset,
      int segmentOrdinal,
      long index,
      boolean committed,
      boolean truncated,
      boolean deleted,
      long timestampMillis,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) int batchIndex,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) int batchSize,
      @JsonProperty(required = true) byte @Nullable [] payloadBase64)
      implements ExportLine {
    public boolean endsBatch() {
      return batchIndex + 1 >= batchSize;
    }
  }

  /** A reason why the export may be incomplete. */
  record Problem(String description) implements ExportLine {}

  /**
   * Covers all preceding lines.
   *
   * @param sha256 in hexadecimal; see {@link ExportDigest}
   */
  record Trailer(long lineCount, String sha256) implements ExportLine {}
}
