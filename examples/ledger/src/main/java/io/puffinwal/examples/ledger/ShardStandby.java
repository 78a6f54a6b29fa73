package io.puffinwal.examples.ledger;

import io.puffinwal.client.LogStandby;
import io.puffinwal.client.PuffinClient;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The next owner of one shard. Only the client's callbacks use {@code state} until the takeover
 * completes.
 */
record ShardStandby(LogStandby log, ShardState state) {
  private static final Logger LOG = LoggerFactory.getLogger(ShardStandby.class);

  /** Reads the shard from its last snapshot without fencing, and returns when it has caught up. */
  static ShardStandby followShard(PuffinClient client, String shard) {
    var state = new ShardState();
    long startSequence = client.openReader(shard).getRange().join().startSequenceInclusive();
    LogStandby log =
        client.openStandby(shard, startSequence, page -> page.forEach(state::applyRecord));
    try {
      log.waitForCatchUp().join();
      return new ShardStandby(log, state);
    } catch (RuntimeException e) {
      log.close();
      throw e;
    }
  }

  /** Fences the owner at once. Replays the whole shard only if this standby has failed. */
  ShardOwner takeOverShard(PuffinClient client) {
    try {
      return new ShardOwner(client, log.takeOverLog().join(), state);
    } catch (CompletionException e) {
      LOG.info("Taking over without the standby: {}", ShardOwner.unwrapFailure(e).getMessage());
      return ShardOwner.takeOverShard(client, log.getName());
    }
  }
}
