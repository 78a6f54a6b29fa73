package io.puffinwal.storage.engine;

import io.netty.buffer.Unpooled;
import io.puffinwal.storage.MeasurementPrecision;
import io.puffinwal.storage.index.Extent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * One measurement of the stored records in an index range. A clipped extent keeps the mean record
 * size of its whole chunk or subtree, so the extents at the range's ends are always loaded. The
 * event loop creates it from the index root, one task performs it, and the loop takes the result.
 */
final class RangeMeasurement implements ChunkVerifier.Visitor {
  private static final int MAX_ROUND_BYTES = 512 << 10;

  private record Load(RangeMeasurement measurement, Extent extent) {}

  final ReadFindings findings = new ReadFindings();
  private final IndexedLog log;
  private final long startIndex;
  private final long endIndex;
  private final MeasurementPrecision precision;
  private final int rewriteCount;
  private final List<Extent> rootExtents = new ArrayList<>();
  private long recordBytes;
  private long lowOffset = Long.MAX_VALUE;
  private long loadedBytes;
  private int loadCount;

  RangeMeasurement(IndexedLog log, long startIndex, long endIndex, MeasurementPrecision precision) {
    this.log = log;
    this.startIndex = Math.max(startIndex, log.getStoredStartIndex());
    this.endIndex = Math.min(endIndex, log.getStoredEndIndex());
    this.precision = precision;
    rewriteCount = log.rewriteCount;
    for (int position = log.findPosition(startIndex);
        startIndex < endIndex
            && position < log.getExtentCount()
            && log.getExtent(position).firstIndex() < endIndex;
        position++) {
      rootExtents.add(log.getExtent(position).clipTo(startIndex, endIndex));
    }
  }

  /** Returns the encoded size of the records, without those of the {@link #findings}. */
  long getRecordBytes() {
    return recordBytes;
  }

  /** Returns the measured parts of the root's extents. */
  List<Extent> getRootExtents() {
    return rootExtents;
  }

  /** Returns an offset below which the records depend on no byte, if they are in one stream. */
  long getLowOffset() {
    return lowOffset;
  }

  long getLoadedBytes() {
    return loadedBytes;
  }

  int getLoadCount() {
    return loadCount;
  }

  /** As {@link RecordRead#isStale}. */
  boolean isStale(boolean wereFilesReleased) {
    return rewriteCount != log.rewriteCount || (wereFilesReleased && !findings.isEmpty());
  }

  /** Completes {@code measurements} together, so that their disk requests are parallel. Blocks. */
  static void performMeasurements(List<RangeMeasurement> measurements, ExtentReader reader) {
    ArrayDeque<Load> pendingLoads = new ArrayDeque<>();
    for (RangeMeasurement measurement : measurements) {
      measurement.addExtents(measurement.rootExtents, pendingLoads);
    }
    while (!pendingLoads.isEmpty()) {
      List<Load> loads = new ArrayList<>();
      for (int roundBytes = 0; roundBytes < MAX_ROUND_BYTES && !pendingLoads.isEmpty(); ) {
        loads.add(pendingLoads.removeLast());
        roundBytes += loads.getLast().extent().length();
      }
      LoadedExtents loaded = reader.loadExtents(loads.stream().map(Load::extent).toList());
      int offset = 0;
      for (Load load : loads) {
        load.measurement().acceptLoad(load.extent(), loaded, offset, pendingLoads);
        offset += load.extent().length();
      }
      reader.releaseContent(loaded.content());
    }
  }

  private void addExtents(List<Extent> extents, ArrayDeque<Load> pendingLoads) {
    for (Extent extent : extents) {
      if (isLoadRequired(extent)) {
        pendingLoads.add(new Load(this, extent));
      } else {
        recordBytes += extent.isWholeChunk() ? extent.length() : extent.getRecordBytes();
        lowOffset = Math.min(lowOffset, extent.getLowOffset());
      }
    }
  }

  private boolean isLoadRequired(Extent extent) {
    if (extent.isWholeChunk()) {
      // Rounding can hide that a chunk of several records was clipped at its end.
      return extent.endIndex() == endIndex && extent.getRecordCount() > 1;
    }
    return precision == MeasurementPrecision.EXACT
        || extent.firstIndex() == startIndex
        || extent.endIndex() == endIndex;
  }

  private void acceptLoad(
      Extent extent, LoadedExtents loaded, int offset, ArrayDeque<Load> pendingLoads) {
    loadCount++;
    loadedBytes += extent.length();
    lowOffset = Math.min(lowOffset, extent.offset());
    if (extent.isNode()) {
      addExtents(findings.decodeNode(log.getId(), extent, loaded, offset), pendingLoads);
    } else if (!findings.addIfUnreadable(extent, loaded, offset)) {
      ChunkVerifier.verifyChunk(
          log.getId(), extent, Unpooled.wrappedBuffer(loaded.content()), offset, this);
    }
  }

  @Override
  public void visitDamage(long damagedStartIndex, long damagedEndIndex) {
    findings.addDamage(damagedStartIndex, damagedEndIndex);
  }

  @Override
  public boolean visitRecord(long index, int offset, int sizeBytes) {
    recordBytes += sizeBytes;
    return true;
  }
}
