package io.puffinwal.bench.bookkeeper;

import io.puffinwal.bench.bookkeeper.ChainStore.Chain;
import io.puffinwal.bench.bookkeeper.ChainStore.Link;
import io.puffinwal.bench.load.driver.LogDriver;
import io.puffinwal.bench.load.driver.LogOwner;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.client.LedgerHandle;
import org.apache.bookkeeper.client.api.DigestType;
import org.apache.bookkeeper.client.api.LedgerEntry;
import org.apache.bookkeeper.client.api.ReadHandle;
import org.apache.bookkeeper.client.api.WriteHandle;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.zookeeper.ZooKeeper;

/**
 * Builds a log from ledgers as BookKeeper's applications do: each owner recovers the last ledger,
 * creates one of its own and adds it to the log's chain in ZooKeeper. Entries go to three bookies
 * and commit on two. Thread-safe.
 */
final class BookKeeperDriver implements LogDriver {
  private static final int REPLICA_COUNT = 3;
  private static final int ACK_QUORUM_SIZE = 2;
  private static final int READ_BATCH_ENTRIES = 1000;
  private static final int READ_BATCH_BYTES = 4 << 20;
  private static final byte[] PASSWORD = new byte[0];

  private final BookKeeper client;
  private final ZooKeeper zooKeeper;
  private final ChainStore chains;

  /** Long polls need protocol version 3; version 2 is faster for everything else. */
  private final BookKeeper tailingClient;

  BookKeeperDriver(InetSocketAddress zooKeeperAddress, Map<String, String> overrides)
      throws IOException, InterruptedException {
    ClientConfiguration configuration =
        Configurations.createClientConfiguration(zooKeeperAddress, overrides);
    try {
      client = new BookKeeper(configuration);
      tailingClient =
          new BookKeeper(
              Configurations.createClientConfiguration(zooKeeperAddress, overrides)
                  .setUseV2WireProtocol(false));
    } catch (BKException exception) {
      throw new IOException("Cannot connect to BookKeeper through " + zooKeeperAddress, exception);
    }
    zooKeeper =
        new ZooKeeper(
            Configurations.formatAddress(zooKeeperAddress), configuration.getZkTimeout(), _ -> {});
    chains = new ChainStore(zooKeeper);
  }

  @Override
  public CompletableFuture<LogOwner> openWriter(String logName) {
    // The new ledger is created while the old one is recovered. With a zone down it has two copies.
    CompletableFuture<WriteHandle> newLedger =
        createLedger(REPLICA_COUNT).exceptionallyCompose(_ -> createLedger(ACK_QUORUM_SIZE));
    return chains
        .readChain(logName)
        .thenCompose(
            chain ->
                findEndSequence(chain, true)
                    .thenCompose(
                        end ->
                            newLedger.thenCompose(
                                ledger -> publishLedger(logName, chain, ledger, end))));
  }

  private CompletableFuture<LogOwner> publishLedger(
      String logName, Chain chain, WriteHandle ledger, long startSequence) {
    return chains
        .appendLink(logName, chain, new Link(ledger.getId(), startSequence))
        .thenApply(
            updated ->
                new LedgerOwner((LedgerHandle) ledger, updated.links().size(), startSequence));
  }

  private CompletableFuture<WriteHandle> createLedger(int replicaCount) {
    return client
        .newCreateLedgerOp()
        .withEnsembleSize(replicaCount)
        .withWriteQuorumSize(replicaCount)
        .withAckQuorumSize(ACK_QUORUM_SIZE)
        .withDigestType(DigestType.CRC32C)
        .withPassword(PASSWORD)
        .execute();
  }

  private CompletableFuture<Long> findEndSequence(Chain chain, boolean recover) {
    if (chain.links().isEmpty()) {
      return CompletableFuture.completedFuture(0L);
    }
    Link last = chain.links().getLast();
    return useLedger(
        client,
        last,
        recover,
        ledger ->
            CompletableFuture.completedFuture(
                last.startSequence() + ledger.getLastAddConfirmed() + 1));
  }

  /** Opens a ledger, and closes it when {@code operation} completes. */
  static <T> CompletableFuture<T> useLedger(
      BookKeeper client,
      Link link,
      boolean recover,
      Function<ReadHandle, CompletableFuture<T>> operation) {
    return client
        .newOpenLedgerOp()
        .withLedgerId(link.ledgerId())
        .withRecovery(recover)
        .withDigestType(DigestType.CRC32C)
        .withPassword(PASSWORD)
        .execute()
        .thenCompose(
            ledger ->
                operation
                    .apply(ledger)
                    .whenComplete(
                        (_, _) -> {
                          var _ = ledger.closeAsync();
                        }));
  }

  @Override
  public CompletableFuture<SequenceRange> getRange(String logName) {
    return chains
        .readChain(logName)
        .thenCompose(chain -> findEndSequence(chain, false))
        .thenApply(end -> new SequenceRange(0, end));
  }

  @Override
  public CompletableFuture<Void> readRange(String logName, SequenceRange range, RecordSink sink) {
    return chains.readChain(logName).thenCompose(chain -> readLinks(chain.links(), range, sink));
  }

  private CompletableFuture<Void> readLinks(
      List<Link> links, SequenceRange range, RecordSink sink) {
    CompletableFuture<Void> result = CompletableFuture.completedFuture(null);
    for (int index = 0; index < links.size(); index++) {
      Link link = links.get(index);
      long linkEnd =
          index + 1 < links.size() ? links.get(index + 1).startSequence() : Long.MAX_VALUE;
      long start = Math.max(range.startInclusive(), link.startSequence());
      long end = Math.min(range.endExclusive(), linkEnd);
      if (start < end) {
        result =
            result.thenCompose(
                _ ->
                    useLedger(
                        client,
                        link,
                        false,
                        ledger -> readBatches(ledger, link, start, end, sink)));
      }
    }
    return result;
  }

  private static CompletableFuture<Void> readBatches(
      ReadHandle ledger, Link link, long start, long end, RecordSink sink) {
    if (start >= end) {
      return CompletableFuture.completedFuture(null);
    }
    return ledger
        .batchReadAsync(
            start - link.startSequence(),
            (int) Math.min(READ_BATCH_ENTRIES, end - start),
            READ_BATCH_BYTES)
        .thenCompose(
            entries -> {
              long next = start;
              try (entries) {
                for (LedgerEntry entry : entries) {
                  next = deliverEntry(link, entry, sink);
                }
              }
              return readBatches(ledger, link, next, end, sink);
            });
  }

  /** Returns the sequence after the entry's. */
  static long deliverEntry(Link link, LedgerEntry entry, RecordSink sink) {
    long sequence = link.startSequence() + entry.getEntryId();
    sink.acceptRecord(sequence, entry.getEntryNioBuffer());
    return sequence + 1;
  }

  @Override
  public CompletableFuture<Void> followLog(String logName, long startInclusive, RecordSink sink) {
    return new ChainFollower(tailingClient, chains, logName, startInclusive, sink).startFollowing();
  }

  @Override
  public CompletableFuture<Void> deleteLog(String logName) {
    return chains
        .readChain(logName)
        .thenCompose(chain -> chains.deleteChain(logName, chain))
        .thenCompose(
            chain ->
                CompletableFuture.allOf(
                    chain.links().stream()
                        .map(
                            link ->
                                client.newDeleteLedgerOp().withLedgerId(link.ledgerId()).execute())
                        .toArray(CompletableFuture<?>[]::new)));
  }

  @Override
  public void close() {
    try {
      tailingClient.close();
      client.close();
      zooKeeper.close();
    } catch (BKException exception) {
      throw new IllegalStateException("Cannot close the BookKeeper client", exception);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }
}
