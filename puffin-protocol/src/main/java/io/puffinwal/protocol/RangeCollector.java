package io.puffinwal.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** Assembles a whole range of records from reads that each return a prefix of it. */
public final class RangeCollector {
  /** Reads a prefix of a range. An empty batch means that the first record is unavailable. */
  public interface Source {
    void readRecords(long startIndex, long endIndex, Consumer<RecordBatch> callback);
  }

  /** The outcome of {@link #collectRange}. */
  public sealed interface Outcome {}

  /** All records of the range, in a batch that is valid until its buffer is released. */
  public record Complete(RecordBatch records) implements Outcome {}

  /** The reason why a range was not collected. */
  public enum Incomplete implements Outcome {
    /** The source did not supply one of the records. */
    UNAVAILABLE,
    /** The records exceed {@link #MAX_RANGE_BYTES}. */
    TOO_LARGE
  }

  /** The limit of a range's size, which exceeds any correct writer's uncommitted tail. */
  public static final int MAX_RANGE_BYTES = Limits.MAX_FRAME_BYTES / 4 * 3;

  private final Source source;
  private final long startIndex;
  private final long endIndex;
  private final Consumer<Outcome> callback;
  private final IntFunction<ByteBuf> allocator;
  private ByteBuf data = Unpooled.EMPTY_BUFFER;
  private long nextIndex;

  private RangeCollector(
      Source source,
      long startIndex,
      long endIndex,
      IntFunction<ByteBuf> allocator,
      Consumer<Outcome> callback) {
    this.source = source;
    this.allocator = allocator;
    this.startIndex = startIndex;
    this.endIndex = endIndex;
    this.callback = callback;
    nextIndex = startIndex;
  }

  /** Reads the records [startIndex, endIndex) into the heap and calls {@code callback} once. */
  public static void collectRange(
      Source source, long startIndex, long endIndex, Consumer<Outcome> callback) {
    collectRange(source, startIndex, endIndex, Unpooled::buffer, callback);
  }

  /**
   * Reads the records [startIndex, endIndex) and calls {@code callback} once.
   *
   * @param allocator returns an empty buffer of the given capacity, and remains its owner
   */
  public static void collectRange(
      Source source,
      long startIndex,
      long endIndex,
      IntFunction<ByteBuf> allocator,
      Consumer<Outcome> callback) {
    new RangeCollector(source, startIndex, endIndex, allocator, callback).readNext();
  }

  private void readNext() {
    if (nextIndex >= endIndex) {
      callback.accept(
          new Complete(new RecordBatch(startIndex, (int) (nextIndex - startIndex), data)));
      return;
    }
    source.readRecords(nextIndex, endIndex, this::handleRecords);
  }

  private void handleRecords(RecordBatch records) {
    if (records.count() == 0 || records.firstIndex() != nextIndex) {
      callback.accept(Incomplete.UNAVAILABLE);
      return;
    }
    if (data.readableBytes() + records.getSizeBytes() > MAX_RANGE_BYTES) {
      callback.accept(Incomplete.TOO_LARGE);
      return;
    }
    if (data.writableBytes() < records.getSizeBytes()) {
      int capacityBytes =
          Math.min(MAX_RANGE_BYTES, 2 * data.readableBytes() + records.getSizeBytes());
      data = allocator.apply(capacityBytes).writeBytes(data, 0, data.readableBytes());
    }
    data.writeBytes(records.data(), records.data().readerIndex(), records.getSizeBytes());
    nextIndex = records.getEndIndex();
    readNext();
  }
}
