package io.puffinwal.bench.bookkeeper;

import io.puffinwal.bench.bookkeeper.ChainStore.Link;
import io.puffinwal.bench.load.driver.LogDriver.RecordSink;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.bookkeeper.client.BKException.BKNoSuchEntryException;
import org.apache.bookkeeper.client.BKException.BKNoSuchLedgerExistsException;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.client.api.LedgerEntry;
import org.apache.bookkeeper.client.api.ReadHandle;

/**
 * Tails a log with long polls, one step at a time. A bookie learns that an entry is committed from
 * the next entry, so the last record of an open ledger is delivered only when another follows.
 */
final class ChainFollower {
  private static final long LONG_POLL_MILLIS = 2000;
  private static final long RETRY_DELAY_MILLIS = 200;
  private static final int MAX_READ_ENTRIES = 256;

  private final BookKeeper client;
  private final ChainStore chains;
  private final String logName;
  private final RecordSink sink;
  private final CompletableFuture<Void> subscription = new CompletableFuture<>();
  private long nextSequence;
  private int linkIndex;

  ChainFollower(
      BookKeeper client, ChainStore chains, String logName, long startSequence, RecordSink sink) {
    this.client = client;
    this.chains = chains;
    this.logName = logName;
    this.sink = sink;
    nextSequence = startSequence;
  }

  CompletableFuture<Void> startFollowing() {
    followNextLink();
    return subscription;
  }

  private void followNextLink() {
    CompletableFuture<Void> step =
        chains
            .readChain(logName)
            .thenCompose(
                chain -> {
                  if (linkIndex >= chain.links().size()) {
                    return createDelay();
                  }
                  Link link = chain.links().get(linkIndex++);
                  return BookKeeperDriver.useLedger(
                      client,
                      link,
                      false,
                      ledger -> {
                        var ledgerEnd = new CompletableFuture<Void>();
                        followLedger(ledger, link, ledgerEnd);
                        return ledgerEnd;
                      });
                });
    continueAfter(step, this::followNextLink);
  }

  private void followLedger(ReadHandle ledger, Link link, CompletableFuture<Void> ledgerEnd) {
    long entryId = nextSequence - link.startSequence();
    boolean closed = ledger.isClosed();
    long lastEntryId =
        closed ? ledger.getLedgerMetadata().getLastEntryId() : ledger.getLastAddConfirmed();
    if (closed && entryId > lastEntryId) {
      ledgerEnd.complete(null);
      return;
    }
    CompletableFuture<Void> step =
        entryId <= lastEntryId
            ? readEntries(ledger, link, entryId, lastEntryId)
            : pollEntry(ledger, link, entryId);
    continueAfter(step, () -> followLedger(ledger, link, ledgerEnd));
  }

  private CompletableFuture<Void> readEntries(
      ReadHandle ledger, Link link, long firstEntryId, long lastEntryId) {
    return ledger
        .readUnconfirmedAsync(
            firstEntryId, Math.min(lastEntryId, firstEntryId + MAX_READ_ENTRIES - 1))
        .thenAccept(
            entries -> {
              try (entries) {
                for (LedgerEntry entry : entries) {
                  nextSequence = BookKeeperDriver.deliverEntry(link, entry, sink);
                }
              }
            });
  }

  private CompletableFuture<Void> pollEntry(ReadHandle ledger, Link link, long entryId) {
    return ledger
        .readLastAddConfirmedAndEntryAsync(entryId, LONG_POLL_MILLIS, false)
        .thenAccept(
            response -> {
              try (response) {
                if (response.hasEntry()) {
                  nextSequence = BookKeeperDriver.deliverEntry(link, response.getEntry(), sink);
                }
              }
            })
        // The polled bookie may not have received the entry, or any entry of this ledger.
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof BKNoSuchLedgerExistsException
                        || failure.getCause() instanceof BKNoSuchEntryException
                    ? createDelay()
                    : CompletableFuture.failedFuture(failure));
  }

  private static CompletableFuture<Void> createDelay() {
    return new CompletableFuture<Void>()
        .completeOnTimeout(null, RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void continueAfter(CompletableFuture<Void> step, Runnable nextStep) {
    var _ =
        step.whenComplete(
            (_, failure) -> {
              if (failure != null) {
                subscription.completeExceptionally(failure);
              } else if (!subscription.isDone()) {
                nextStep.run();
              }
            });
  }
}
