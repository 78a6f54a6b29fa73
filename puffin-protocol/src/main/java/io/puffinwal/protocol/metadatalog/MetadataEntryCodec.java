package io.puffinwal.protocol.metadatalog;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.MalformedDataException;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.RecoveryEpochs;
import io.puffinwal.protocol.Wire;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Format 6 of a {@link MetadataEntry}. Every field without a type is a varint. A delta is relative
 * to the previous element's epoch, end or expiry, and to 0 for the first element. Format 5, which
 * is written for an entry without boundaries, lacks those. Format 4, which is written for an entry
 * without a tokenOffset, batches or a creation, ends before them. Format 3, which is written unless
 * an opening is known, also has no opening ({@link OpeningCodec}) or maxTimestamp. Format 2 also
 * has no archives. Format 1 also has no heldCount, ownerId or expiryDelta. The heldCount is
 * truncationPoint - retainedSequence.
 *
 * <pre>
 * entry   = formatVersion:u8  isDeleted  epoch  epochStartSequence  committedTruncationPoint
 *           truncationDelta  heldCount  segmentCount  segment*  opening  maxTimestamp
 *           archiveCount  archive*  oldestResolvableEpoch  rangeCount  range*
 *           boundaryCount  boundary*  tokenOffset  hasBatches  creationEpoch  creationSequence
 * archive = epoch  ordinal  firstEpochDelta  (lastEpoch - firstEpoch)  startDelta  recordCount
 *           segmentCount  rangeCount  expirySeconds
 * content = formatVersion:u8  segmentCount  segment*  rangeCount  range*
 * segment = epochDelta  ordinal  partition  startDelta  recordCount  closing  ownerId:u64
 * closing = 0 if the segment is open, else 1 + closingEpoch - epoch
 * range   = epochDelta  startDelta  recordCount  expiryDelta (zigzag-encoded)  opening
 * boundary = historyNumber  epoch  startSequence  previousEpoch  previousStartSequence
 * </pre>
 */
public final class MetadataEntryCodec {
  private static final int FORMAT_VERSION = 6;
  private static final int HEADER_FIELD_COUNT = 7;

  private MetadataEntryCodec() {}

  /** Returns the payload of the metadata log record that holds {@code entry}. */
  public static byte[] encode(MetadataEntry entry) {
    boolean needsFormat5 =
        entry.hasBatches() || entry.tokenOffset() > 0 || !entry.creation().equals(Creation.FIRST);
    int formatVersion =
        !entry.boundaries().isEmpty() ? 6 : needsFormat5 ? 5 : entry.opening().isKnown() ? 4 : 3;
    boolean hasOpenings = formatVersion >= 4;
    return Wire.encode(
        out -> {
          out.writeByte(formatVersion);
          writeFields(
              out,
              entry.isDeleted() ? 1 : 0,
              entry.epoch(),
              entry.epochStartSequence(),
              entry.committedTruncationPoint(),
              entry.truncationPoint() - entry.committedTruncationPoint(),
              entry.truncationPoint() - entry.retainedSequence());
          writeSegments(out, entry.segments());
          if (hasOpenings) {
            new OpeningCodec().writeOpening(out, entry.opening());
            Wire.writeVarLong(out, entry.maxTimestampMillis());
          }
          writeArchives(out, entry.history().archives());
          writeFields(out, entry.history().oldestResolvableEpoch());
          writeRanges(out, entry.history().ranges(), hasOpenings);
          if (formatVersion >= 6) {
            Wire.writeList(out, entry.boundaries(), MetadataEntryCodec::writeBoundary);
          }
          if (formatVersion >= 5) {
            writeFields(out, entry.tokenOffset());
            writeFields(out, entry.hasBatches() ? 1 : 0);
            writeFields(out, entry.creation().epoch(), entry.creation().sequence());
          }
        });
  }

  /** Returns the payload of an archive's record. */
  public static byte[] encodeArchive(Archive.Content content) {
    boolean hasOpenings = content.ranges().stream().anyMatch(range -> range.opening().isKnown());
    return Wire.encode(
        out -> {
          out.writeByte(hasOpenings ? 4 : 3);
          writeSegments(out, content.segments());
          writeRanges(out, content.ranges(), hasOpenings);
        });
  }

  /**
   * Decodes the payload of the record of {@code archive}.
   *
   * @throws MalformedDataException if it violates the format or differs from {@code archive}
   */
  public static Archive.Content decodeArchive(Archive archive, byte[] payload) {
    Archive.Content content =
        Wire.decode(
            Unpooled.wrappedBuffer(payload),
            in -> {
              int formatVersion = readFormatVersion(in);
              return new Archive.Content(
                  readSegments(in, formatVersion), readRanges(in, formatVersion));
            });
    check(
        content.countItems() > 0
            && content.segments().stream().allMatch(Segment::isClosed)
            && content
                .createReference(archive.epoch(), archive.ordinal())
                .withExpirySeconds(archive.expirySeconds())
                .equals(archive),
        "an archive differs from its reference");
    return content;
  }

  /**
   * Decodes a payload.
   *
   * @throws MalformedDataException if it violates the format or an entry's invariants
   */
  public static MetadataEntry decode(byte[] payload) {
    return Wire.decode(Unpooled.wrappedBuffer(payload), MetadataEntryCodec::readEntry);
  }

  /** Like {@link #decode(byte[])}, and checks that every segment's partition exists. */
  public static MetadataEntry decode(byte[] payload, int partitionCount) {
    MetadataEntry entry = decode(payload);
    for (Segment segment : entry.segments()) {
      check(segment.partition() < partitionCount, "a segment's partition does not exist");
    }
    return entry;
  }

  /** Returns true if {@code record}, with its header, has the deletion flag. Validates nothing. */
  public static boolean isDeletionRecord(byte[] record) {
    int flagOffset = RecordBatch.RECORD_HEADER_BYTES + 1;
    return record.length > flagOffset && record[flagOffset] != 0;
  }

  /**
   * Returns true if two records, with their headers, have equal bytes from the segment list on, as
   * they do across a truncation. Validates nothing.
   */
  public static boolean haveEqualSegments(byte[] left, byte[] right) {
    return Arrays.equals(
        left,
        findSegmentsOffset(left),
        left.length,
        right,
        findSegmentsOffset(right),
        right.length);
  }

  private static int findSegmentsOffset(byte[] record) {
    int offset = Math.min(record.length, RecordBatch.RECORD_HEADER_BYTES);
    boolean isFormat1 = offset < record.length && record[offset] == 1;
    for (int fieldCount = isFormat1 ? 1 : 0;
        fieldCount < HEADER_FIELD_COUNT && offset < record.length;
        offset++) {
      fieldCount += record[offset] >= 0 ? 1 : 0;
    }
    return offset;
  }

  private static void writeSegments(ByteBuf out, List<Segment> segments) {
    Wire.writeVarLong(out, segments.size());
    long previousEpoch = 0;
    long previousEnd = 0;
    for (Segment segment : segments) {
      writeFields(
          out,
          segment.epoch() - previousEpoch,
          segment.ordinal(),
          segment.partition(),
          segment.startSequence() - previousEnd,
          segment.endSequence() - segment.startSequence(),
          segment.isClosed() ? 1 + segment.closingEpoch() - segment.epoch() : 0);
      out.writeLong(segment.ownerId());
      previousEpoch = segment.epoch();
      previousEnd = segment.endSequence();
    }
  }

  private static void writeArchives(ByteBuf out, List<Archive> archives) {
    writeFields(out, archives.size());
    long previousEpoch = 0;
    long previousEnd = 0;
    for (Archive archive : archives) {
      writeFields(
          out,
          archive.epoch(),
          archive.ordinal(),
          archive.firstEpoch() - previousEpoch,
          archive.lastEpoch() - archive.firstEpoch(),
          archive.startSequence() - previousEnd,
          archive.endSequence() - archive.startSequence(),
          archive.segmentCount(),
          archive.rangeCount(),
          archive.expirySeconds());
      previousEpoch = archive.lastEpoch();
      previousEnd = archive.endSequence();
    }
  }

  private static void writeRanges(
      ByteBuf out, List<EpochHistory.Range> ranges, boolean hasOpenings) {
    writeFields(out, ranges.size());
    OpeningCodec openings = new OpeningCodec();
    long previousEpoch = 0;
    long previousEnd = 0;
    long previousExpiry = 0;
    for (EpochHistory.Range range : ranges) {

      writeFields(
          out,
          range.epoch() - previousEpoch,
          range.startSequence() - previousEnd,
          range.endSequence() - range.startSequence());
      writeZigzag(out, range.expirySeconds() - previousExpiry);
      if (hasOpenings) {
        openings.writeOpening(out, range.opening());
      }
      previousExpiry = range.expirySeconds();
      previousEpoch = range.epoch();
      previousEnd = range.endSequence();
    }
  }

  private static void writeBoundary(HistoryBoundary boundary, ByteBuf out) {
    writeFields(
        out,
        boundary.historyNumber(),
        boundary.epoch(),
        boundary.startSequence(),
        boundary.previousEpoch(),
        boundary.previousStartSequence());
  }

  private static HistoryBoundary readBoundary(ByteBuf in) {
    return new HistoryBoundary(
        readDelta(in, 0), readDelta(in, 0), readDelta(in, 0), readDelta(in, 0), readDelta(in, 0));
  }

  private static void writeFields(ByteBuf out, long... values) {
    for (long value : values) {
      Wire.writeVarLong(out, value);
    }
  }

  static void writeZigzag(ByteBuf out, long value) {
    Wire.writeVarLong(out, (value << 1) ^ (value >> 63));
  }

  static long readZigzag(ByteBuf in) {
    long value = Wire.readVarLong(in);
    return (value >>> 1) ^ -(value & 1);
  }

  private static int readFormatVersion(ByteBuf in) {
    int formatVersion = in.readUnsignedByte();
    if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
      throw new MalformedDataException(
          "Unsupported metadata entry format: version=%d supportedVersion=%d. Upgrade the client."
              .formatted(formatVersion, FORMAT_VERSION));
    }
    return formatVersion;
  }

  private static MetadataEntry readEntry(ByteBuf in) {
    int formatVersion = readFormatVersion(in);
    boolean isDeleted = Wire.readVarLong(in) != 0;
    long epoch = Wire.readVarLong(in);
    long epochStartSequence = Wire.readVarLong(in);
    long committedTruncationPoint = Wire.readVarLong(in);
    long truncationPoint = readDelta(in, committedTruncationPoint);
    long heldCount = formatVersion == 1 ? 0 : Wire.readVarLong(in);
    check(heldCount <= truncationPoint, "the retained sequence is negative");
    MetadataEntry entry =
        new MetadataEntry(
            epoch,
            epochStartSequence,
            truncationPoint,
            committedTruncationPoint,
            truncationPoint - heldCount,
            isDeleted,
            readSegments(in, formatVersion),
            formatVersion < 4 ? Opening.UNKNOWN : new OpeningCodec().readOpening(in),
            formatVersion < 4 ? 0 : Wire.readVarLong(in),
            readHistory(in, formatVersion),
            formatVersion < 6 ? List.of() : Wire.readList(in, MetadataEntryCodec::readBoundary),
            formatVersion < 5 ? 0 : readDelta(in, 0),
            formatVersion >= 5 && Wire.readVarLong(in) != 0,
            formatVersion < 5 ? Creation.FIRST : new Creation(readDelta(in, 0), readDelta(in, 0)));
    checkInvariants(entry);
    return entry;
  }

  private static List<Segment> readSegments(ByteBuf in, int formatVersion) {
    List<Segment> segments = new ArrayList<>();
    long epoch = 0;
    long end = 0;
    for (int count = Wire.readLength(in); count > 0; count--) {
      epoch = readDelta(in, epoch);
      check(epoch > 0, "a segment's epoch is 0");
      int ordinal = Wire.readVarInt(in);
      int partition = Wire.readVarInt(in);
      long start = readDelta(in, end);
      end = readDelta(in, start);
      long closingEpoch = readDelta(in, epoch - 1);
      long ownerId = formatVersion == 1 ? 0 : in.readLong();
      segments.add(
          new Segment(
              epoch,
              ordinal,
              ownerId,
              partition,
              start,
              end,
              closingEpoch < epoch ? 0 : closingEpoch));
    }
    return List.copyOf(segments);
  }

  private static EpochHistory readHistory(ByteBuf in, int formatVersion) {
    List<Archive> archives = formatVersion < 3 ? List.of() : readArchives(in);
    return new EpochHistory(Wire.readVarLong(in), archives, readRanges(in, formatVersion));
  }

  private static List<Archive> readArchives(ByteBuf in) {
    List<Archive> archives = new ArrayList<>();
    long lastEpoch = 0;
    long end = 0;
    for (int count = Wire.readLength(in); count > 0; count--) {
      long epoch = Wire.readVarLong(in);
      int ordinal = Wire.readVarInt(in);
      long firstEpoch = readDelta(in, lastEpoch);
      lastEpoch = readDelta(in, firstEpoch);
      long start = readDelta(in, end);
      end = readDelta(in, start);
      check(
          lastEpoch < epoch && ordinal >= QuorumLogId.FIRST_ARCHIVE_ORDINAL,
          "an archive has an invalid id");
      archives.add(
          new Archive(
              epoch,
              ordinal,
              firstEpoch,
              lastEpoch,
              start,
              end,
              Wire.readVarInt(in),
              Wire.readVarInt(in),
              Wire.readVarLong(in)));
    }
    return List.copyOf(archives);
  }

  private static List<EpochHistory.Range> readRanges(ByteBuf in, int formatVersion) {
    List<EpochHistory.Range> ranges = new ArrayList<>();
    OpeningCodec openings = new OpeningCodec();
    long expiry = EpochHistory.UNSET_EXPIRY;
    long epoch = 0;
    long end = 0;
    for (int count = Wire.readLength(in); count > 0; count--) {
      epoch = readDelta(in, epoch);
      long start = readDelta(in, end);
      end = readDelta(in, start);
      if (formatVersion > 1) {
        expiry += readZigzag(in);
        check(
            expiry >= 0 && expiry <= Instant.MAX.getEpochSecond(), "an expiry is not a valid time");
      }
      Opening opening = formatVersion < 4 ? Opening.UNKNOWN : openings.readOpening(in);
      ranges.add(new EpochHistory.Range(epoch, start, end, expiry, opening));
    }
    return List.copyOf(ranges);
  }

  private static long readDelta(ByteBuf in, long base) {
    long value = base + Wire.readVarLong(in);
    check(value >= 0, "a value exceeds 63 bits");
    return value;
  }

  private static void checkInvariants(MetadataEntry entry) {
    List<Segment> segments = entry.segments();
    check(entry.isDeleted() || !segments.isEmpty(), "there is no open segment");
    check(
        entry.epochStartSequence() <= entry.getKnownEndSequence(),
        "the epoch starts after the log's end");
    for (EpochHistory.Range range : entry.history().ranges()) {
      check(
          range.epoch() < entry.epoch() && range.endSequence() <= entry.epochStartSequence(),
          "a range does not precede the entry's epoch");
    }
    long historyNumber = 0;
    for (HistoryBoundary boundary : entry.boundaries()) {
      check(
          boundary.historyNumber() > historyNumber
              && boundary.epoch() <= entry.epoch()
              && boundary.previousStartSequence() <= boundary.startSequence()
              && (boundary.previousEpoch() == entry.epoch()
                  || boundary.startSequence() <= entry.epochStartSequence()),
          "a history boundary is out of order");
      historyNumber = boundary.historyNumber();
    }
    long coveredEnd = entry.retainedSequence();
    for (Archive archive : entry.history().archives()) {
      check(archive.startSequence() <= coveredEnd, "retained records have no archive");
      check(
          archive.epoch() <= entry.epoch() && archive.endSequence() <= entry.epochStartSequence(),
          "an archive does not precede the entry's epoch");
      coveredEnd = Math.max(coveredEnd, archive.endSequence());
    }
    for (int index = 0; index < segments.size(); index++) {
      Segment segment = segments.get(index);
      boolean isOpen = !entry.isDeleted() && index == segments.size() - 1;
      check(segment.isClosed() != isOpen, "only the last segment of an existing log is open");
      check(segment.startSequence() <= coveredEnd, "retained records have no segment");
      check(
          segment.epoch() <= entry.epoch()
              && (segment.closingEpoch() <= entry.epoch()
                  || RecoveryEpochs.isRecoveryEpoch(segment.closingEpoch())),
          "a segment is from a later epoch");
      check(
          !isOpen || segment.endSequence() == segment.startSequence(),
          "the open segment has an end");
      check(
          segment.endSequence() <= entry.getKnownEndSequence(), "a segment exceeds the log's end");
      coveredEnd = Math.max(coveredEnd, segment.endSequence());
    }
  }

  static void check(boolean isValid, String problem) {
    if (!isValid) {
      throw new MalformedDataException("Invalid metadata entry: " + problem);
    }
  }
}
