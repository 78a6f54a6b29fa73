package io.puffinwal.cli.fault;

import io.puffinwal.bench.history.Event;
import io.puffinwal.bench.history.HistoryEntry;
import io.puffinwal.bench.history.HistoryWriter;
import io.puffinwal.cli.local.LocalNode;
import io.puffinwal.cli.proxy.ZoneLink;
import io.puffinwal.cli.proxy.ZoneProxy;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Chooses a random target for a {@link FaultKind}. Not thread-safe. */
record FaultFactory(
    FaultCluster cluster,
    RecorderProcesses recorders,
    HistoryWriter history,
    Consumer<String> progress,
    DiskFaults diskFaults,
    SplittableRandom random) {
  private static final Duration QUORUM_LOSS_DURATION = Duration.ofSeconds(2);
  private static final int MAX_DELAY_MS = 400;
  private static final int MIN_PAUSE_MS = 20;
  private static final int MAX_PAUSE_MS = 400;
  private static final Duration RECORDER_START_DURATION = Duration.ofSeconds(5);

  /** Processes read their TLS files every 2 s. */
  private static final Duration CERTIFICATE_RELOAD_DURATION = Duration.ofSeconds(3);

  /** The renewal precedes the expiry by at least the minute that the manual requires. */
  private static final Duration SHORT_CERTIFICATE_VALIDITY = Duration.ofSeconds(70);

  Fault createFault(FaultKind kind) {
    int zone = random.nextInt(cluster.getZoneCount());
    int otherZone = (zone + random.nextInt(1, cluster.getZoneCount())) % cluster.getZoneCount();
    List<LocalNode> zoneNodes = cluster.getZoneNodes(zone);
    LocalNode node = zoneNodes.get(random.nextInt(zoneNodes.size()));
    String zoneName = kind + " zone=" + zone;
    String pairName = zoneName + " otherZone=" + otherZone;
    String nodeName = kind + " node=" + node.id();
    return switch (kind) {
      case FILL_DISKS, STALL_READS, LEAK_CONNECTIONS -> ClientFaults.createFault(cluster, kind);
      case WIPE_NODE -> diskFaults.createWipe(nodeName, List.of(node));
      case WIPE_ZONE -> diskFaults.createWipe(zoneName, zoneNodes);
      case ROLL_BACK_NODE -> diskFaults.createNodeRollback(nodeName, node);
      case CORRUPT_NODE -> diskFaults.createCorruption(nodeName, node);
      case ROLL_BACK_ZONE -> diskFaults.createZoneRollback(pairName, zone, otherZone);
      case CORRUPT_LAST_BATCH -> diskFaults.createLastBatchCorruption(pairName, zone, otherZone);
      case FAIL_READS -> diskFaults.createReadErrors(nodeName, node, false);
      case FAIL_READS_AT_START -> diskFaults.createReadErrors(nodeName, node, true);
      case DELETE_FILES -> diskFaults.createDeletion(nodeName, node);
      case UNLINK_FILES -> diskFaults.createUnlink(nodeName, node);
      case CLONE_NODE -> diskFaults.createClone(nodeName, node);
      case RESTORE_ZOOKEEPER -> diskFaults.createZooKeeperRestore(nodeName, node);
      case WIPE_ZOOKEEPER -> diskFaults.createZooKeeperWipe(kind.name());
      case KILL_NODE -> createKill(nodeName, List.of(node));
      case KILL_ZONE -> createKill(zoneName, zoneNodes);
      case KILL_CLUSTER -> createClusterKill(kind.name());
      case STOP_NODE -> createRestart(nodeName, List.of(node), () -> cluster.stopNode(node));
      case PAUSE_NODE -> createPause(nodeName, List.of(node));
      case PAUSE_ZONE -> createPause(zoneName, zoneNodes);
      case PAUSE_MAJORITY ->
          recordQuorumLoss(createPause(kind + " firstZone=" + zone, listMajorityNodes(zone)));
      case ISOLATE_ZONE -> createBlock(zoneName, listIsolatingLinks(zone));
      case ISOLATE_ALL_ZONES -> recordQuorumLoss(createBlock(kind.name(), listAllZoneLinks()));
      case BLOCK_ZONE_PAIR -> createBlock(pairName, cluster.getLinksBetween(zone, otherZone));
      case BLOCK_ONE_WAY ->
          createBlock(pairName, List.of(cluster.getProxy().getLink(zone, otherZone)));
      case DELAY_ZONE -> createDelay(zoneName, cluster.getZoneLinks(zone));
      case DELAY_LINKS -> createUnequalDelays(kind.name(), listAllZoneLinks());
      case CLOSE_CONNECTIONS ->
          new Fault(
              kind.name(),
              cluster.getProxy()::closeConnections,
              cluster.getProxy()::closeConnections);
      case KILL_ZOOKEEPER_SERVER ->
          new Fault(
              zoneName,
              cluster.getCluster().getZooKeepers().get(zone)::kill,
              cluster::startZooKeepers);
      case KILL_ZOOKEEPER_ENSEMBLE ->
          new Fault(kind.name(), cluster::killZooKeepers, cluster::startZooKeepers);
      case KILL_WRITER ->
          new Fault(zoneName, () -> recorders.killRecorder(zone), recorders::startRecorders);
      case PAUSE_WRITER ->
          new Fault(
              zoneName,
              () -> Signals.pauseProcess(recorders.getPid(zone)),
              () -> Signals.resumeProcess(recorders.getPid(zone)));
      case STARVE_NODE ->
          new CpuStarvation(node.process(), random.nextInt(MIN_PAUSE_MS, MAX_PAUSE_MS))
              .createFault(nodeName);
      case BLOCK_WRITER_TO_ZONE -> createWriterBlock(zoneName, zone);
      case RENEW_CERTIFICATES -> createCertificateRenewal(kind.name());
    };
  }

  /** Adds a recorder with its own links, so that the nodes and the other recorders see no fault. */
  private Fault createWriterBlock(String description, int zone) {
    int clientZone = cluster.getClientZone();
    ZoneLink link = cluster.getProxy().getLink(clientZone, zone);
    return new Fault(
        description,
        () -> {
          recorders.startRecorder(clientZone);
          Thread.sleep(RECORDER_START_DURATION);
          link.setBlocked(true);
        },
        () -> link.setBlocked(false),
        () -> recorders.killRecorder(clientZone));
  }

  /** Reconnects with expiring certificates, renews them, and ends the round after their expiry. */
  private Fault createCertificateRenewal(String description) {
    var expiryMs = new AtomicLong();
    return new Fault(
        description,
        () -> {
          Instant expiry = Instant.now().plus(SHORT_CERTIFICATE_VALIDITY);
          expiryMs.set(expiry.toEpochMilli());
          cluster.getCluster().reissueCertificates(expiry);
          Thread.sleep(CERTIFICATE_RELOAD_DURATION);
          cluster.getProxy().closeConnections();
          Thread.sleep(CERTIFICATE_RELOAD_DURATION);
          cluster.getCluster().reissueCertificates(expiry.plus(Duration.ofDays(365)));
        },
        Fault.Action.NONE,
        () -> Thread.sleep(Math.max(0, expiryMs.get() - System.currentTimeMillis())));
  }

  private Fault createRestart(String description, List<LocalNode> nodes, Fault.Action stop) {
    return new Fault(description, stop, () -> cluster.startNodes(nodes));
  }

  private Fault createKill(String description, List<LocalNode> nodes) {
    return createRestart(description, nodes, () -> cluster.killNodes(nodes));
  }

  private Fault createClusterKill(String description) {
    return new Fault(
        description,
        () -> {
          cluster.killNodes(cluster.getNodes());
          cluster.killZooKeepers();
        },
        () -> {
          cluster.startNodes(cluster.getNodes());
          cluster.startZooKeepers();
        });
  }

  private Fault createPause(String description, List<LocalNode> nodes) {
    return new Fault(
        description, () -> cluster.pauseNodes(nodes), () -> cluster.resumeNodes(nodes));
  }

  private Fault createBlock(String description, List<ZoneLink> links) {
    return new Fault(
        description,
        () -> FaultCluster.setBlocked(links, true),
        () -> FaultCluster.setBlocked(links, false));
  }

  private Fault createDelay(String description, List<ZoneLink> links) {
    Duration delay = Duration.ofMillis(random.nextInt(5, MAX_DELAY_MS));
    return new Fault(
        description + " delayMs=" + delay.toMillis(),
        () -> links.forEach(link -> link.setExtraDelay(delay)),
        () -> links.forEach(link -> link.setExtraDelay(Duration.ZERO)));
  }

  /** Gives each link its own delay, so that the replicas of a log differ at every moment. */
  private Fault createUnequalDelays(String description, List<ZoneLink> links) {
    SplittableRandom delayRandom = random.split();
    return new Fault(
        description,
        () -> {
          for (ZoneLink link : links) {
            double delayMs = MAX_DELAY_MS * Math.pow(delayRandom.nextDouble(), 3);
            link.setExtraDelay(Duration.ofMillis((long) delayMs));
          }
        },
        () -> links.forEach(link -> link.setExtraDelay(Duration.ZERO)));
  }

  /** Holds {@code fault} while no other fault starts or ends, and records that interval for P5. */
  private Fault recordQuorumLoss(Fault fault) {
    return new Fault(
        fault.description(),
        () -> {
          fault.injection().runAction();
          long startMicros = HistoryWriter.getTimeMicros();
          Thread.sleep(QUORUM_LOSS_DURATION);
          // A clone is neither paused nor behind the proxy, so it may complete a majority.
          if (!diskFaults.hasClone()) {
            history.writeEvent(HistoryEntry.NO_LOG, startMicros, new Event.QuorumLost());
          }
        },
        fault.removal());
  }

  private List<LocalNode> listMajorityNodes(int firstZone) {
    int zoneCount = cluster.getZoneCount();
    return IntStream.rangeClosed(0, zoneCount / 2)
        .mapToObj(offset -> cluster.getZoneNodes((firstZone + offset) % zoneCount))
        .flatMap(List::stream)
        .toList();
  }

  private List<ZoneLink> listIsolatingLinks(int zone) {
    List<ZoneLink> links = new ArrayList<>(cluster.getZoneLinks(zone));
    links.addAll(cluster.getLinksBetween(zone, ZoneProxy.ZOOKEEPER_ZONE));
    return links;
  }

  private List<ZoneLink> listAllZoneLinks() {
    return IntStream.range(0, cluster.getZoneCount())
        .mapToObj(cluster::getZoneLinks)
        .flatMap(List::stream)
        .toList();
  }
}
