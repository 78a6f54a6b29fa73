package io.puffinwal.bench.bookkeeper;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;

/** Keeps each log's list of ledgers in one znode, updated by compare-and-set. Thread-safe. */
final class ChainStore {
  /** Entry {@code n} of the ledger is the record at {@code startSequence + n}. */
  record Link(long ledgerId, long startSequence) {}

  /** {@code version} is the znode's, or -1 if the log does not exist. */
  record Chain(List<Link> links, int version) {}

  private final ZooKeeper zooKeeper;

  ChainStore(ZooKeeper zooKeeper) {
    this.zooKeeper = zooKeeper;
  }

  CompletableFuture<Chain> readChain(String logName) {
    var result = new CompletableFuture<Chain>();
    zooKeeper.getData(
        "/" + logName,
        false,
        (code, path, _, data, stat) -> {
          if (Code.get(code) == Code.NONODE) {
            result.complete(new Chain(List.of(), -1));
          } else {
            completeResult(
                result, code, path, () -> new Chain(decodeLinks(data), stat.getVersion()));
          }
        },
        null);
    return result;
  }

  /** Fails if the chain has changed since {@code previous} was read. */
  CompletableFuture<Chain> appendLink(String logName, Chain previous, Link link) {
    List<Link> links = new ArrayList<>(previous.links());
    links.add(link);
    var data = ByteBuffer.allocate(links.size() * 2 * Long.BYTES);
    links.forEach(entry -> data.putLong(entry.ledgerId()).putLong(entry.startSequence()));
    Supplier<Chain> updated = () -> new Chain(links, previous.version() + 1);
    var result = new CompletableFuture<Chain>();
    if (previous.links().isEmpty()) {
      zooKeeper.create(
          "/" + logName,
          data.array(),
          ZooDefs.Ids.OPEN_ACL_UNSAFE,
          CreateMode.PERSISTENT,
          (int code, String path, Object _, String _) ->
              completeResult(result, code, path, updated),
          null);
    } else {
      zooKeeper.setData(
          "/" + logName,
          data.array(),
          previous.version(),
          (code, path, _, _) -> completeResult(result, code, path, updated),
          null);
    }
    return result;
  }

  CompletableFuture<Chain> deleteChain(String logName, Chain chain) {
    var result = new CompletableFuture<Chain>();
    zooKeeper.delete(
        "/" + logName,
        chain.version(),
        (code, path, _) -> completeResult(result, code, path, () -> chain),
        null);
    return result;
  }

  private static List<Link> decodeLinks(byte[] data) {
    List<Link> links = new ArrayList<>();
    for (var buffer = ByteBuffer.wrap(data); buffer.hasRemaining(); ) {
      links.add(new Link(buffer.getLong(), buffer.getLong()));
    }
    return links;
  }

  private static void completeResult(
      CompletableFuture<Chain> result, int code, String path, Supplier<Chain> value) {
    if (Code.get(code) == Code.OK) {
      result.complete(value.get());
    } else {
      result.completeExceptionally(KeeperException.create(Code.get(code), path));
    }
  }
}
