package io.puffinwal.server.metadata;

import static io.puffinwal.server.metadata.MetadataStore.VersionedValue.ABSENT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.hash.Hashing;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.server.fixture.ClusterStates;
import io.puffinwal.server.lifecycle.ClusterBootstrap;
import io.puffinwal.server.lifecycle.InitialClusterState;
import io.puffinwal.server.lifecycle.NodeRegistration;
import io.puffinwal.server.lifecycle.RecordedMark;
import io.puffinwal.server.metadata.MetadataStore.VersionedValue;
import io.puffinwal.server.metadata.MetadataStore.WriteResult;
import io.puffinwal.storage.DiskMark;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.retry.RetryForever;
import org.apache.curator.test.TestingServer;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.KeeperException.NoAuthException;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.server.ServerCnxn;
import org.apache.zookeeper.server.auth.DigestAuthenticationProvider;
import org.apache.zookeeper.server.auth.ProviderRegistry;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@Tag("slow")
class ZooKeeperMetadataStoreTest {
  private static final String KEY = "key";
  private static final String SECRET = "0123456789abcdef";

  @TempDir private Path secretDirectory;

  @AutoClose private final TestingServer server = ZooKeeperServers.startServer();

  ZooKeeperMetadataStoreTest() throws Exception {}

  @Test
  void writesOnlyAtExpectedVersionAndValue() throws Exception {
    try (var store = openStore(server.getConnectString())) {
      assertThat(readValue(store)).isEqualTo(ABSENT);
      assertThat(writeValue(store, createValue(1, 0), 1)).isEqualTo(WriteResult.CONFLICT);
      assertThat(writeValue(store, ABSENT, 2)).isEqualTo(WriteResult.SUCCESS);
      assertThat(writeValue(store, ABSENT, 3)).isEqualTo(WriteResult.CONFLICT);
      assertThat(writeValue(store, createValue(2, 0), 2)).isEqualTo(WriteResult.SUCCESS);
      assertThat(writeValue(store, createValue(2, 0), 4)).isEqualTo(WriteResult.CONFLICT);
      assertThat(writeValue(store, createValue(3, 1), 5)).isEqualTo(WriteResult.CONFLICT);
      assertThat(readValue(store)).isEqualTo(createValue(2, 1));
    }
  }

  @Test
  void findsChrootWithoutReadPermission() throws Exception {
    try (var store = openStore(server.getConnectString());
        var otherClient = openOtherClient()) {
      readValue(store);
      var acl = new ACL(ZooDefs.Perms.CREATE | ZooDefs.Perms.DELETE, ZooDefs.Ids.ANYONE_ID_UNSAFE);
      otherClient.setACL().withACL(Arrays.asList(acl)).forPath("/");

      assertThat(store.checkChrootExists().get()).isTrue();
    }
  }

  @Test
  void rejectsWriteFromErasedHistoryWithEqualVersion() throws Exception {
    try (var store = openStore(server.getConnectString());
        var otherClient = openOtherClient()) {
      writeValue(store, readValue(store), 1);
      VersionedValue staleValue = readValue(store);
      otherClient.delete().deletingChildrenIfNeeded().forPath("/puffin");
      writeValue(store, ABSENT, 2);

      assertThat(writeBoth(store, KEY, staleValue, "second", 3)).isEqualTo(WriteResult.CONFLICT);
      assertThat(readValue(store)).isEqualTo(createValue(2, staleValue.version()));
    }
  }

  @Test
  void comparesValueThatAnotherClientHasWritten() throws Exception {
    try (var store = openStore(server.getConnectString());
        var otherClient = openOtherClient()) {
      otherClient.create().creatingParentsIfNeeded().forPath("/puffin/" + KEY, new byte[] {1});
      assertThat(writeValue(store, readValue(store), 2)).isEqualTo(WriteResult.SUCCESS);

      otherClient.setData().forPath("/puffin/" + KEY, new byte[] {3});
      assertThat(writeValue(store, createValue(1, 2), 4)).isEqualTo(WriteResult.CONFLICT);
      assertThat(writeValue(store, createValue(3, 2), 4)).isEqualTo(WriteResult.SUCCESS);
      assertThat(otherClient.getChildren().forPath("/puffin/digest-" + KEY)).hasSize(1);
    }
  }

  @Test
  void setsSecondKeyOnlyTogetherWithTheFirst() throws Exception {
    try (var store = openStore(server.getConnectString())) {
      readValue(store);
      assertThat(writeBoth(store, "first", ABSENT, KEY, 1)).isEqualTo(WriteResult.SUCCESS);
      assertThat(writeBoth(store, "first", ABSENT, KEY, 2)).isEqualTo(WriteResult.CONFLICT);
      assertThat(readValue(store).value()).containsExactly(1);
      assertThat(writeBoth(store, "first", createValue(1, 0), KEY, 3))
          .isEqualTo(WriteResult.SUCCESS);
      assertThat(writeBoth(store, "first", createValue(1, 0), KEY, 4))
          .isEqualTo(WriteResult.CONFLICT);
      assertThat(readValue(store).value()).containsExactly(3);
    }
  }

  @Test
  void addsSecondKeyToKeyThatWasWrittenWithoutIt() throws Exception {
    try (var store = openStore(server.getConnectString())) {
      writeValue(store, readValue(store), 1);
      assertThat(writeBoth(store, KEY, createValue(1, 0), "second", 2))
          .isEqualTo(WriteResult.SUCCESS);
    }
  }

  @Test
  void reportsUnknownForAppliedWriteWhoseResponseIsLost() throws Exception {
    try (var proxy = new ResponseDroppingProxy(server.getConnectString());
        var store = openStore(proxy.getConnectString());
        var observer = openStore(server.getConnectString())) {
      writeValue(store, readValue(store), 0);
      proxy.dropResponses();
      CompletableFuture<WriteResult> result = startWrite(store, createValue(0, 0), 1);
      while (readValue(observer).version() != 1) {
        Thread.sleep(10);
      }
      proxy.resetConnections();
      assertThat(result.get()).isEqualTo(WriteResult.UNKNOWN);
      assertThat(readValue(store)).isEqualTo(createValue(1, 1));
    }
  }

  @Test
  void deliversChangeMadeWhileSessionWasExpired() throws Exception {
    try (var proxy = new ResponseDroppingProxy(server.getConnectString());
        var store = openStore(proxy.getConnectString());
        var writer = openStore(server.getConnectString())) {
      BlockingQueue<Integer> versions = new LinkedBlockingQueue<>();
      store.watch(KEY, value -> versions.add(value.version()));
      readValue(writer);
      writeValue(writer, ABSENT, 1);
      assertThat(versions.take()).isZero();

      proxy.dropResponses();
      writeValue(writer, createValue(1, 0), 2);
      proxy.waitForNewSession();
      proxy.resetConnections();
      assertThat(versions.take()).isEqualTo(1);
      writeValue(writer, createValue(2, 1), 3);
      assertThat(versions.take()).isEqualTo(2);
    }
  }

  @Test
  void keepsChrootSecretAndWatchInTheNextSession() throws Exception {
    try (var otherClient = openOtherClient()) {
      otherClient.create().forPath("/payments");
    }
    Path secretFile = Files.writeString(secretDirectory.resolve("secret"), SECRET);
    try (var proxy = new ResponseDroppingProxy(server.getConnectString());
        var store = openChrootStore(proxy.getConnectString(), secretFile);
        var writer = openChrootStore(server.getConnectString(), secretFile)) {
      BlockingQueue<Integer> versions = new LinkedBlockingQueue<>();
      store.watch(KEY, value -> versions.add(value.version()));
      writeValue(writer, readValue(writer), 1);
      assertThat(versions.take()).isZero();

      proxy.dropResponses();
      writeValue(writer, createValue(1, 0), 2);
      proxy.waitForNewSession();
      proxy.resetConnections();

      assertThat(versions.take()).isEqualTo(1);
      assertThat(writeValue(store, createValue(2, 1), 3)).isEqualTo(WriteResult.SUCCESS);
      assertThat(versions.take()).isEqualTo(2);
    }
  }

  private static ZooKeeperMetadataStore openChrootStore(String connectString, Path secretFile) {
    return ZooKeeperMetadataStore.open(
        new ZooKeeperSettings(connectString + "/payments", null, secretFile), Runnable::run);
  }

  @Test
  void answersDuringOutageAndWatchesAfterIt() throws Exception {
    server.stop();
    try (var store = openStore(server.getConnectString())) {
      BlockingQueue<Integer> versions = new LinkedBlockingQueue<>();
      store.watch(KEY, value -> versions.add(value.version()));
      assertThat(attemptRead(store, KEY)).isNull();
      assertThat(startWrite(store, createValue(0, 5), 1).get()).isEqualTo(WriteResult.UNKNOWN);

      server.restart();
      readValue(store);
      writeValue(store, ABSENT, 1);
      assertThat(versions.take()).isZero();
    }
  }

  @Test
  void initializesClusterOnlyOnce() {
    var settings = new ZooKeeperSettings(server.getConnectString(), null);
    List<NodeRegistration> nodes = ClusterStates.listRegistrations(3, 1);
    try (var bootstrap = ClusterBootstrap.open(settings, Duration.ofMinutes(1))) {
      assertThatThrownBy(() -> bootstrap.readClusterId("a1"))
          .hasMessageContaining("holds no cluster");
      UUID clusterId = bootstrap.initializeCluster(nodes, 8).clusterId();
      assertThat(bootstrap.initializeCluster(nodes.reversed(), 8).clusterId()).isEqualTo(clusterId);
      assertThatThrownBy(() -> bootstrap.initializeCluster(nodes, 16))
          .hasMessageContaining("already holds cluster %s, which has 8 partitions", clusterId);
      assertThatThrownBy(
              () -> bootstrap.initializeCluster(ClusterStates.listRegistrations(3, 2), 8))
          .hasMessageContaining("has no node a2");
      assertThatThrownBy(
              () -> bootstrap.initializeCluster(ClusterStates.listRegistrations(5, 1), 8))
          .hasMessageContaining("has the zones");
      var movedNode = new NodeRegistration("a1", "a", "other-host:7400");
      assertThatThrownBy(
              () -> bootstrap.initializeCluster(List.of(movedNode, nodes.get(1), nodes.get(2)), 8))
          .hasMessageContaining("has the node a1=a/" + nodes.getFirst().address());
      assertThatThrownBy(() -> bootstrap.readClusterId("a2"))
          .hasMessageContaining("not registered");

      bootstrap.registerNode(ClusterStates.createRegistration("a2"));
      assertThat(bootstrap.registerNode(ClusterStates.createRegistration("a2")).version())
          .isEqualTo(1);
      assertThat(bootstrap.readClusterId("a2")).isEqualTo(clusterId);
    }
  }

  @Test
  void registersNoNodeInStateOfEarlierFormat() throws Exception {
    byte[] format1Value = HexFormat.of().parseHex(StoredClusterStateTest.FORMAT_1_VALUE);
    var settings = new ZooKeeperSettings(server.getConnectString(), null);
    try (var otherClient = openOtherClient();
        var bootstrap = ClusterBootstrap.open(settings, Duration.ofMinutes(1))) {
      otherClient.create().creatingParentsIfNeeded().forPath("/puffin/cluster", format1Value);

      assertThatThrownBy(() -> bootstrap.registerNode(ClusterStates.createRegistration("a2")))
          .hasMessageContaining("holds a cluster below feature level 5");
      assertThat(otherClient.getData().forPath("/puffin/cluster")).isEqualTo(format1Value);
    }
  }

  @Test
  void resetsMarksOfEarlierClusterOnlyAtInitialization() throws Exception {
    String markPath = "/puffin/" + RecordedMark.getKey("a1");
    byte[] usedValue = new RecordedMark(15, new DiskMark(15, 4096)).encode();
    List<NodeRegistration> nodes =
        List.of("a1", "b1", "c1").stream().map(ClusterStates::createRegistration).toList();
    var settings = new ZooKeeperSettings(server.getConnectString(), null);
    try (var otherClient = openOtherClient();
        var bootstrap = ClusterBootstrap.open(settings, Duration.ofMinutes(1))) {
      otherClient.create().creatingParentsIfNeeded().forPath(markPath, usedValue);

      bootstrap.initializeCluster(nodes, 4);
      assertThat(otherClient.getData().forPath(markPath))
          .isEqualTo(RecordedMark.decode(ABSENT).encode());

      otherClient.setData().forPath(markPath, usedValue);
      bootstrap.registerNode(ClusterStates.createRegistration("a2"));
      assertThat(bootstrap.initializeCluster(nodes, 4).nodes()).hasSize(4);
      assertThat(otherClient.getData().forPath(markPath)).isEqualTo(usedValue);
    }
  }

  @Test
  void deniesNewZnodesToClientWithoutSecret() throws Exception {
    try (var store = openProtectedStore(SECRET);
        var otherClient = openOtherClient()) {
      readValue(store);
      assertThat(writeValue(store, ABSENT, 1)).isEqualTo(WriteResult.SUCCESS);

      assertAccessDenied(otherClient);
    }
  }

  @Test
  void replacesACommentInTheAclWithTheSecret() throws Exception {
    String comment = "# The secret of the payments cluster";
    try (var otherClient = openOtherClient()) {
      ZooKeeper zooKeeper = otherClient.getZookeeperClient().getZooKeeper();
      zooKeeper.addAuthInfo("digest", ("puffin:" + comment).getBytes(UTF_8));
      zooKeeper.create("/puffin", new byte[0], ZooDefs.Ids.CREATOR_ALL_ACL, CreateMode.PERSISTENT);
      try (var store = openProtectedStore(comment + "\n#\n" + SECRET + "\n")) {
        while (canListZnodes(zooKeeper)) {
          readValue(store);
        }
      }
    }
    try (var store = openProtectedStore(SECRET)) {
      assertThat(readValue(store)).isEqualTo(ABSENT);
    }
    assertThatThrownBy(() -> openProtectedStore(comment)).hasMessageContaining("at least 16");
  }

  private static boolean canListZnodes(ZooKeeper zooKeeper) throws Exception {
    try {
      zooKeeper.getChildren("/puffin", false);
      return true;
    } catch (KeeperException.NoAuthException e) {
      return false;
    }
  }

  @Test
  void reportsASecretFileThatARestartCouldNotUse() throws Exception {
    Path file = secretDirectory.resolve("secret");
    try (var store = openProtectedStore(SECRET)) {
      store.startMonitor();
      Files.writeString(file, "new-" + SECRET);
      waitForSecretFileError(store, "lacks the secret in use");
      Files.delete(file);
      waitForSecretFileError(store, "Cannot read");
      Files.writeString(file, "new-" + SECRET + "\n" + SECRET);
      waitForSecretFileError(store, "null");
    }
  }

  private static void waitForSecretFileError(ZooKeeperMetadataStore store, String expectedText)
      throws InterruptedException {
    while (!String.valueOf(store.getSecretFileError()).contains(expectedText)) {
      Thread.sleep(10);
    }
  }

  @Test
  void defersTheFirstAclUntilNoNodeRunsAnEarlierRelease() throws Exception {
    String path = "/puffin/" + StoredClusterState.KEY;
    try (var otherClient = openOtherClient()) {
      otherClient
          .create()
          .creatingParentsIfNeeded()
          .forPath(path, encodeState(new Release("0.3.1", 5)));
      try (var store = openProtectedStore(SECRET)) {
        store.startMonitor();
        ZooKeeper zooKeeper = otherClient.getZookeeperClient().getZooKeeper();
        while (!store.isUnprotected() && canListZnodes(zooKeeper)) {
          readValue(store, StoredClusterState.KEY);
        }
        assertThat(canListZnodes(zooKeeper)).isTrue();

        otherClient.setData().forPath(path, encodeState(Release.CURRENT));

        while (store.isUnprotected()) {
          Thread.sleep(50);
        }
        assertThat(canListZnodes(zooKeeper)).isFalse();
      }
    }
  }

  private static byte[] encodeState(Release release) {
    ClusterState state =
        InitialClusterState.create(
            new UUID(1, 1),
            Stream.of("a", "b", "c")
                .map(zone -> new NodeRegistration(zone + 1, zone, zone + ":7400"))
                .toList(),
            1);
    return StoredClusterState.createFirst(
            state.withNode(state.nodes().firstEntry().getValue().withRelease(release)))
        .encodeValue();
  }

  @Test
  void protectsExistingZnodesAndRotatesSecret() throws Exception {
    verifyProtectionAndRotation();
  }

  private void verifyProtectionAndRotation() throws Exception {
    try (var openStore = openStore(server.getConnectString());
        var otherClient = openOtherClient()) {
      readValue(openStore);
      assertThat(writeValue(openStore, ABSENT, 1)).isEqualTo(WriteResult.SUCCESS);
      try (var oldStore = openProtectedStore(SECRET)) {
        waitUntilDenied(openStore);
        assertAccessDenied(otherClient);
        assertThat(readValue(oldStore).value()).containsExactly(1);

        try (var newStore = openProtectedStore("\uFEFFnew-" + SECRET + "\r\n" + SECRET + "\r\n")) {
          waitUntilDenied(oldStore);
          assertThat(readValue(newStore).version()).isZero();
        }
      }
      try (var store = openProtectedStore("new-" + SECRET)) {
        assertThat(readValue(store).value()).containsExactly(1);
      }
    }
  }

  @Test
  void protectsBackupThatIsRestoredWhileTheServerIsStopped() throws Exception {
    try (var openStore = openStore(server.getConnectString())) {
      writeValue(openStore, readValue(openStore), 1);
    }
    server.stop();
    Path backup = secretDirectory.resolve("backup");
    FileUtils.copyDirectory(server.getTempDirectory(), backup.toFile());
    server.restart();
    try (var store = openProtectedStore(SECRET)) {
      waitUntilProtected(store, KEY);

      server.stop();
      FileUtils.cleanDirectory(server.getTempDirectory());
      FileUtils.copyDirectory(backup.toFile(), server.getTempDirectory());
      server.restart();

      waitUntilProtected(store, KEY);
    }
  }

  @Test
  void protectsZnodeThatABackupToolHasReplaced() throws Exception {
    String key = StoredClusterState.KEY;
    try (var store = openProtectedStore(SECRET);
        var backupTool = openOtherClient()) {
      writeBoth(store, key, readValue(store, key), "second", 1);
      waitUntilProtected(store, key);
      backupTool
          .getZookeeperClient()
          .getZooKeeper()
          .addAuthInfo("digest", ("puffin:" + SECRET).getBytes(UTF_8));

      backupTool.delete().forPath("/puffin/" + key);
      backupTool.create().forPath("/puffin/" + key, new byte[] {2});

      waitUntilProtected(store, key);
    }
  }

  @Test
  void worksWithTheDigestAlgorithmOfTheEnsemble() throws Exception {
    String property = ProviderRegistry.AUTHPROVIDER_PROPERTY_PREFIX + "sha256";
    System.setProperty(property, Sha256Provider.class.getName());
    ProviderRegistry.reset();
    try {
      verifyProtectionAndRotation();
    } finally {
      System.clearProperty(property);
      ProviderRegistry.reset();
    }
  }

  /** Stands in for {@code digestAlg=SHA-256}, which the server reads only once per JVM. */
  public static final class Sha256Provider extends DigestAuthenticationProvider {
    @Override
    public Code handleAuthentication(ServerCnxn connection, byte[] credential) {
      byte[] digest = Hashing.sha256().hashBytes(credential).asBytes();
      connection.addAuthInfo(
          new Id(getScheme(), "puffin:" + Base64.getEncoder().encodeToString(digest)));
      return Code.OK;
    }
  }

  private void waitUntilProtected(ZooKeeperMetadataStore store, String key) throws Exception {
    try (var otherClient = openOtherClient()) {
      do {
        readValue(store, key);
      } while (!(catchThrowable(() -> otherClient.getData().forPath("/puffin/" + key))
          instanceof NoAuthException));
    }
  }

  @Test
  void requiresSecretOnSharedEnsemble() throws Exception {
    assertThatThrownBy(() -> openStore(server.getConnectString() + "/payments"))
        .hasMessageContaining("zookeeper.secretFile");
    assertThatThrownBy(() -> openProtectedStore("short")).hasMessageContaining("at least 16");
    try (var otherClient = openOtherClient()) {
      otherClient.create().forPath("/other");
    }
    try (var store = openStore(server.getConnectString())) {
      while (!store.isUnprotected()) {
        readValue(store);
      }
    }
  }

  @Test
  void reportsStoppedServer() throws Exception {
    try (var store = openStore(server.getConnectString())) {
      store.startMonitor();
      store.setFrequentPolling(true);
      while (!store.isConnected() || !store.listUnavailableServers().isEmpty()) {
        Thread.sleep(50);
      }

      server.stop();

      while (store.isConnected() || store.listUnavailableServers().isEmpty()) {
        Thread.sleep(50);
      }
      assertThat(store.listUnavailableServers()).containsExactly(server.getConnectString());
    }
  }

  @Test
  void reportsUnpolledServerOnlyIfPollingFrequently() throws Exception {
    try (var silentServer = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        var monitor = new EnsembleMonitor("127.0.0.1:" + silentServer.getLocalPort(), null)) {
      assertThat(monitor.listStatuses()).isEmpty();

      monitor.setFrequentPolling(true);

      assertThat(monitor.listStatuses()).singleElement().matches(status -> status.isUnavailable());
    }
  }

  /** The first response is an error, and shows the connection count of a large cluster. */
  @Test
  void pollsAgainSoonOnlyWhileServerIsUnavailable() throws Exception {
    try (var fakeServer = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        var monitor = new EnsembleMonitor("127.0.0.1:" + fakeServer.getLocalPort(), null)) {
      fakeServer.setSoTimeout(15_000);
      for (String response : List.of("zk_num_alive_connections\t900", "zk_server_state\tleader")) {
        try (var socket = fakeServer.accept()) {
          socket.getInputStream().readNBytes(4);
          socket.getOutputStream().write(response.getBytes(StandardCharsets.US_ASCII));
        }
      }

      fakeServer.setSoTimeout(5000);
      assertThatThrownBy(fakeServer::accept).isInstanceOf(SocketTimeoutException.class);
      assertThat(monitor.listStatuses()).singleElement().matches(status -> !status.isUnavailable());
    }
  }

  private ZooKeeperMetadataStore openProtectedStore(String secrets) throws Exception {
    Path secretFile = Files.writeString(secretDirectory.resolve("secret"), secrets);
    return ZooKeeperMetadataStore.open(
        new ZooKeeperSettings(server.getConnectString(), null, secretFile), Runnable::run);
  }

  private CuratorFramework openOtherClient() {
    var client = CuratorFrameworkFactory.newClient(server.getConnectString(), new RetryForever(50));
    client.start();
    return client;
  }

  /** The expected version never matches, so no write is applied. */
  private static void waitUntilDenied(ZooKeeperMetadataStore store) throws Exception {
    while (startWrite(store, createValue(0, 99), 0).get() != WriteResult.UNKNOWN
        || store.isConnected()) {
      Thread.sleep(50);
    }
  }

  private static void assertAccessDenied(CuratorFramework client) {
    String path = "/puffin/" + KEY;
    assertThatThrownBy(() -> client.getData().forPath(path)).isInstanceOf(NoAuthException.class);
    assertThatThrownBy(() -> client.setData().forPath(path)).isInstanceOf(NoAuthException.class);
    assertThatThrownBy(() -> client.delete().forPath(path)).isInstanceOf(NoAuthException.class);
    assertThatThrownBy(() -> client.create().forPath(path + 2)).isInstanceOf(NoAuthException.class);
  }

  private static ZooKeeperMetadataStore openStore(String connectString) {
    return ZooKeeperMetadataStore.open(new ZooKeeperSettings(connectString, null), Runnable::run);
  }

  private static VersionedValue createValue(int value, int version) {
    return new VersionedValue(new byte[] {(byte) value}, version);
  }

  private static CompletableFuture<WriteResult> startWrite(
      MetadataStore store, VersionedValue expected, int value) {
    CompletableFuture<WriteResult> result = new CompletableFuture<>();
    store.compareAndSet(KEY, expected, new byte[] {(byte) value}, result::complete);
    return result;
  }

  private static WriteResult writeBoth(
      MetadataStore store, String key, VersionedValue expected, String secondKey, int value)
      throws Exception {
    byte[] bytes = {(byte) value};
    return resolveWrite(
        store,
        key,
        createValue(value, expected.version() + 1),
        callback -> store.compareAndSet(key, expected, bytes, Map.of(secondKey, bytes), callback));
  }

  private static WriteResult writeValue(MetadataStore store, VersionedValue expected, int value)
      throws Exception {
    VersionedValue written = createValue(value, expected.version() + 1);
    return resolveWrite(
        store,
        KEY,
        written,
        callback -> store.compareAndSet(KEY, expected, written.value(), callback));
  }

  /** Repeats {@code write} while its result is unknown, as it is after a stall of this JVM. */
  private static WriteResult resolveWrite(
      MetadataStore store,
      String key,
      VersionedValue written,
      Consumer<Consumer<WriteResult>> write)
      throws Exception {
    for (boolean isRetry = false; ; isRetry = true) {
      CompletableFuture<WriteResult> result = new CompletableFuture<>();
      write.accept(result::complete);
      if (result.get() != WriteResult.UNKNOWN) {
        return isRetry && readValue(store, key).equals(written)
            ? WriteResult.SUCCESS
            : result.get();
      }
    }
  }

  private static VersionedValue attemptRead(MetadataStore store, String key) throws Exception {
    CompletableFuture<VersionedValue> result = new CompletableFuture<>();
    store.read(key, result::complete);
    return result.get();
  }

  private static VersionedValue readValue(MetadataStore store) throws Exception {
    return readValue(store, KEY);
  }

  private static VersionedValue readValue(MetadataStore store, String key) throws Exception {
    VersionedValue value = attemptRead(store, key);
    while (value == null) {
      value = attemptRead(store, key);
    }
    return value;
  }
}
