package io.puffinwal.client.internal.reader;

import io.puffinwal.client.LogRecord;
import io.puffinwal.client.RecordPosition;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/** A page of a tail, with the time of the open that wrote its last record. Immutable. */
final class TailPage extends AbstractList<LogRecord>
    implements RandomAccess, RecordPosition.DatedPage {
  private final List<LogRecord> records;
  private final long openTimeMillis;

  /** {@code entry} is the one under which the tail has received {@code records}. */
  TailPage(List<LogRecord> records, MetadataEntry entry) {
    this.records = records;
    LogRecord last = records.get(records.size() - 1);
    RecordPosition listed = RecordPositions.findPosition(entry, last.sequence() + 1);
    openTimeMillis = listed.epoch() == last.epoch() ? listed.openTimeMillis() : 0;
  }

  @Override
  public long getOpenTimeMillis() {
    return openTimeMillis;
  }

  @Override
  public LogRecord get(int index) {
    return records.get(index);
  }

  @Override
  public int size() {
    return records.size();
  }
}
