package io.puffinwal.bench.bookkeeper;

import io.netty.buffer.ByteBufAllocator;
import io.puffinwal.bench.load.driver.LogDriver.SequenceRange;
import io.puffinwal.bench.load.driver.LogOwner;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.client.AsyncCallback.AddCallback;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.LedgerHandle;

/** The writer of a log's last ledger. */
final class LedgerOwner implements LogOwner, AddCallback {
  private final LedgerHandle ledger;
  private final long epoch;
  private final long startSequence;

  LedgerOwner(LedgerHandle ledger, long epoch, long startSequence) {
    this.ledger = ledger;
    this.epoch = epoch;
    this.startSequence = startSequence;
  }

  @Override
  public long getEpoch() {
    return epoch;
  }

  @Override
  public SequenceRange getRecoveredRange() {
    return new SequenceRange(0, startSequence);
  }

  @Override
  public void appendRecord(byte[] payload, int length, AppendListener listener) {
    ledger.asyncAddEntry(
        ByteBufAllocator.DEFAULT.directBuffer(length).writeBytes(payload, 0, length),
        this,
        listener);
  }

  @Override
  public void addComplete(int code, LedgerHandle handle, long entryId, Object context) {
    var listener = (AppendListener) context;
    if (code == BKException.Code.OK) {
      listener.onCommitted(startSequence + entryId);
    } else {
      listener.onFailed(BKException.create(code), false);
    }
  }

  /**
   * Does nothing. BookKeeper frees only whole ledgers, and rolling every log once per truncation
   * interval would measure ZooKeeper. Omitting that work favors BookKeeper.
   */
  @Override
  public CompletableFuture<Void> truncateBelow(long sequence) {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<Void> closeWriter() {
    return ledger.closeAsync();
  }
}
