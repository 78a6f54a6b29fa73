package io.puffinwal.bench.bookkeeper;

import io.netty.util.HashedWheelTimer;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.apache.bookkeeper.client.BKException.BKNotEnoughBookiesException;
import org.apache.bookkeeper.client.BookiesHealthInfo;
import org.apache.bookkeeper.client.DistributionSchedule.WriteSet;
import org.apache.bookkeeper.client.RackawareEnsemblePlacementPolicy;
import org.apache.bookkeeper.client.RackawareEnsemblePlacementPolicyImpl;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.feature.FeatureProvider;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.net.DNSToSwitchMapping;
import org.apache.bookkeeper.proto.BookieAddressResolver;
import org.apache.bookkeeper.stats.StatsLogger;

/**
 * Places a new ledger on one random bookie of each zone, and reads from the client's zone first.
 * BookKeeper's rack-aware policy maps hosts to racks, so it cannot separate bookies that share a
 * machine. Thread-safe.
 */
public final class OnePerZonePolicy extends RackawareEnsemblePlacementPolicy {
  static final String CLIENT_ZONE_PROPERTY = "clientZone";

  private volatile List<List<BookieId>> bookiesByZone = List.of();
  private volatile String clientZonePrefix = "";

  static String formatBookieId(String zone, InetSocketAddress address) {
    return zone + "-" + address.getHostString() + "-" + address.getPort();
  }

  @Override
  public RackawareEnsemblePlacementPolicyImpl initialize(
      ClientConfiguration configuration,
      Optional<DNSToSwitchMapping> resolver,
      HashedWheelTimer timer,
      FeatureProvider features,
      StatsLogger statistics,
      BookieAddressResolver addressResolver) {
    clientZonePrefix = configuration.getString(CLIENT_ZONE_PROPERTY, "") + "-";
    return super.initialize(configuration, resolver, timer, features, statistics, addressResolver);
  }

  @Override
  public WriteSet reorderReadSequence(
      List<BookieId> ensemble, BookiesHealthInfo health, WriteSet writeSet) {
    for (int index = 0; index < writeSet.size(); index++) {
      if (ensemble.get(writeSet.get(index)).getId().startsWith(clientZonePrefix)) {
        writeSet.moveAndShift(index, 0);
        break;
      }
    }
    // Moves unavailable and slow bookies to the end.
    return super.reorderReadSequence(ensemble, health, writeSet);
  }

  @Override
  public WriteSet reorderReadLACSequence(
      List<BookieId> ensemble, BookiesHealthInfo health, WriteSet writeSet) {
    return reorderReadSequence(ensemble, health, writeSet);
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
