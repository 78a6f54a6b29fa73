package io.puffinwal.bench.bookkeeper;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.apache.bookkeeper.client.BKException.BKNotEnoughBookiesException;
import org.apache.bookkeeper.client.RackawareEnsemblePlacementPolicy;
import org.apache.bookkeeper.net.BookieId;

/**
 * Places a new ledger on one random bookie of each zone. BookKeeper's rack-aware policy maps hosts
 * to racks, so it cannot separate bookies that share a machine. Thread-safe.
 */
public final class OnePerZonePolicy extends RackawareEnsemblePlacementPolicy {
  private volatile List<List<BookieId>> bookiesByZone = List.of();

  static String formatBookieId(String zone, InetSocketAddress address) {
    return zone + "-" + address.getHostString() + "-" + address.getPort();
  }

  @Override
  public Set<BookieId> onClusterChanged(
      Set<BookieId> writableBookies, Set<BookieId> readOnlyBookies) {
    bookiesByZone =
        List.copyOf(
            writableBookies.stream()
                .collect(Collectors.groupingBy(bookie -> bookie.getId().split("-", 2)[0]))
                .values());
    return super.onClusterChanged(writableBookies, readOnlyBookies);
  }

  @Override
  public PlacementResult<List<BookieId>> newEnsemble(
      int ensembleSize,
      int writeQuorumSize,
      int ackQuorumSize,
      Map<String, byte[]> customMetadata,
      Set<BookieId> excludedBookies)
      throws BKNotEnoughBookiesException {
    List<BookieId> ensemble = new ArrayList<>();
    for (List<BookieId> zone : bookiesByZone) {
      List<BookieId> candidates =
          zone.stream().filter(bookie -> !excludedBookies.contains(bookie)).toList();
      if (!candidates.isEmpty()) {
        ensemble.add(candidates.get(ThreadLocalRandom.current().nextInt(candidates.size())));
      }
    }
    if (ensemble.size() < ensembleSize) {
      throw new BKNotEnoughBookiesException();
    }
    Collections.shuffle(ensemble);
    return PlacementResult.of(
        new ArrayList<>(ensemble.subList(0, ensembleSize)), PlacementPolicyAdherence.MEETS_STRICT);
  }
}
