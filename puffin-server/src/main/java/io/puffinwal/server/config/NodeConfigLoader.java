package io.puffinwal.server.config;

import io.netty.util.NetUtil;
import io.puffinwal.protocol.text.Units;
import io.puffinwal.runtime.transport.Addresses;
import io.puffinwal.runtime.transport.TlsSettings;
import io.puffinwal.server.access.AccessRule;
import io.puffinwal.server.audit.AuditLog;
import io.puffinwal.server.controller.ControllerSettings;
import io.puffinwal.server.metadata.ZooKeeperSettings;
import io.puffinwal.server.node.NodeSettings;
import io.puffinwal.server.repair.RepairSettings;
import io.puffinwal.server.usage.RetentionLimits;
import io.puffinwal.storage.StoreSettings;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads and validates a node's configuration. Resolves no host name and opens no other file. */
public final class NodeConfigLoader {
  /** Every key of the file, as documented in docs/reference/configuration.md. */
  static final List<String> KEYS =
      List.of(
          "requireEndMarker",
          "nodeId",
          "listenAddress",
          "advertisedAddress",
          "zone",
          "allowPlaintext",
          "warmUpDuration",
          "admin.address",
          "admin.useTls",
          "storage.directory",
          "storage.allowVolatile",
          "storage.capacity",
          "storage.cacheSize",
          "storage.scrubInterval",
          "zookeeper.connectString",
          "zookeeper.secretFile",
          "zookeeper.tls.keyStoreFile",
          "zookeeper.tls.trustStoreFile",
          "tls.certificateFile",
          "tls.privateKeyFile",
          "tls.trustedCertificatesFile",
          "tls.nodePrincipalPrefix",
          "access",
          "limits",
          "quotas",
          "audit.directory",
          "audit.capacity",
          "consumers.maxHeldShare",
          "repair.bytesPerSecond",
          "repair.historyGracePeriod",
          "controller.stallTimeout",
          "controller.restartTimeout",
          "controller.slowSyncThreshold",
          "controller.recoveryDelay");

  static final List<String> RULE_KEYS = List.of("principal", "right", "logPrefix");
  static final List<String> LIMIT_KEYS = List.of("logPrefix", "maxRetainedBytes");
  private static final Duration DEFAULT_WARM_UP_DURATION = Duration.ofSeconds(2);
  private static final String DEFAULT_LISTEN_ADDRESS = "127.0.0.1:7400";
  private static final String DEFAULT_ADMIN_ADDRESS = "127.0.0.1:7401";

  public static final long MIN_CAPACITY_BYTES = 64 << 20;
  private static final long MIN_AUDIT_CAPACITY_BYTES = 512 << 10;

  private final ConfigSection root;

  private NodeConfigLoader(ConfigSection root) {
    this.root = root;
  }

  /**
   * Loads {@code file} and applies the {@code PUFFIN_CONFIG_*} variables of {@code environment}.
   *
   * @throws ConfigException if a key is unknown, missing or has a bad value
   */
  public static NodeConfig loadConfig(Path file, Map<String, String> environment) {
    return parseConfig(ConfigSource.readFile(file, environment));
  }

  static NodeConfig parseConfig(ConfigSource source) {
    return new NodeConfigLoader(parseRoot(source)).readConfig(source);
  }

  static ConfigSection parseRoot(ConfigSource source) {
    ConfigSection root = ConfigSection.parseSource(source, KEYS);
    root.applyEnvironment(source.environment());
    return root;
  }

  static boolean isEndMarkerRequired(ConfigSection root) {
    return root.findValue("requireEndMarker", NodeConfigLoader::parseBoolean).orElse(false);
  }

  private NodeConfig readConfig(ConfigSource source) {
    if (isEndMarkerRequired(root) && !root.hasEndMarker()) {
      throw root.createError(
          "requireEndMarker", "the file does not end with the line '...', so it is incomplete");
    }
    String nodeId = root.getValue("nodeId", ConfigSection::requireNotBlank);
    TlsSettings tls = readTls();
    String listenAddress = readAddress("listenAddress", DEFAULT_LISTEN_ADDRESS);
    String adminAddress = readAddress("admin.address", DEFAULT_ADMIN_ADDRESS);
    boolean isAdminTlsEnabled = readBoolean("admin.useTls", tls != null);
    if (tls == null) {
      if (isAdminTlsEnabled) {
        throw root.createError("admin.useTls", "requires the tls section");
      }
      checkPlaintext("listenAddress", listenAddress, "tls");
    }
    if (!isAdminTlsEnabled) {
      checkPlaintext("admin.address", adminAddress, "tls and admin.useTls");
    }
    Path dataDirectory = root.getPath("storage.directory");
    StoreSettings store = readStore();
    return new NodeConfig(
        nodeId,
        listenAddress,
        adminAddress,
        isAdminTlsEnabled,
        readBoolean("allowPlaintext", false),
        dataDirectory,
        readBoolean("storage.allowVolatile", false),
        store,
        root.findValue("storage.cacheSize", _ -> store.cacheBytes()),
        readZooKeeper(),
        tls,
        readAccessRules(root, tls),
        readLimits(),
        readAudit(dataDirectory, store),
        readNodeSettings(listenAddress),
        root.findValue("warmUpDuration", Units::parseDuration).orElse(DEFAULT_WARM_UP_DURATION),
        source);
  }

  private @Nullable TlsSettings readTls() {
    if (!root.hasSection("tls")) {
      return null;
    }
    return new TlsSettings(
        root.getPath("tls.certificateFile"),
        root.getPath("tls.privateKeyFile"),
        root.getPath("tls.trustedCertificatesFile"),
        root.findValue("tls.nodePrincipalPrefix", ConfigSection::requireNotBlank)
            .orElse(TlsSettings.DEFAULT_NODE_PRINCIPAL_PREFIX));
  }

  private StoreSettings readStore() {
    long capacityBytes = root.getValue("storage.capacity", Units::parseByteSize);
    if (capacityBytes < MIN_CAPACITY_BYTES) {
      throw root.createError(
          "storage.capacity", "must be at least " + Units.formatByteSize(MIN_CAPACITY_BYTES));
    }
    StoreSettings defaults = StoreSettings.createDefault(capacityBytes);
    return defaults
        .withCacheBytes(readByteSize("storage.cacheSize", defaults.cacheBytes()))
        .withScrubInterval(readDuration("storage.scrubInterval", defaults.scrubInterval()));
  }

  private AuditLog.Settings readAudit(Path dataDirectory, StoreSettings store) {
    long capacityBytes = readByteSize("audit.capacity", store.capacityBytes() / 100);
    if (capacityBytes < MIN_AUDIT_CAPACITY_BYTES) {
      throw root.createError(
          "audit.capacity", "must be at least " + Units.formatByteSize(MIN_AUDIT_CAPACITY_BYTES));
    }
    return new AuditLog.Settings(
        root.hasKey("audit.directory")
            ? root.getPath("audit.directory")
            : dataDirectory.resolve("audit"),
        capacityBytes);
  }

  private ZooKeeperSettings readZooKeeper() {
    String key = "zookeeper.connectString";
    List<String> servers = root.getValue(key, NodeConfigLoader::parseZooKeeperServers);
    ZooKeeperSettings.Tls tls =
        root.hasSection("zookeeper.tls")
            ? new ZooKeeperSettings.Tls(
                root.getPath("zookeeper.tls.keyStoreFile"),
                root.getPath("zookeeper.tls.trustStoreFile"))
            : null;
    if (tls == null) {
      servers.forEach(server -> checkPlaintext(key, server, "zookeeper.tls"));
    }
    String secretKey = "zookeeper.secretFile";
    Path secretFile =
        root.findValue(secretKey, text -> text).isPresent() ? root.getPath(secretKey) : null;
    return root.getValue(
        key, text -> new ZooKeeperSettings(text.replace(" ", ""), tls, secretFile));
  }

  static List<AccessRule> readAccessRules(ConfigSection root, @Nullable TlsSettings tls) {
    List<ConfigSection> rules = root.getSections("access", RULE_KEYS);
    if (tls == null && !rules.isEmpty()) {
      throw root.createError(
          "access", "requires the tls section: a plaintext connection has no principal to check");
    }
    return rules.stream().map(rule -> readAccessRule(rule, tls)).toList();
  }

  private static AccessRule readAccessRule(ConfigSection rule, @Nullable TlsSettings tls) {
    String principal = rule.getValue("principal", ConfigSection::requireNotBlank);
    if (tls != null && tls.isNodePrincipal(principal)) {
      throw rule.createError(
          "principal",
          "'%s' starts with tls.nodePrincipalPrefix, so it is a node's, which takes no rules"
              .formatted(principal));
    }
    String logPrefix = rule.getLogPrefix();
    return new AccessRule(
        principal, rule.getValue("right", NodeConfigLoader::parseRight), logPrefix);
  }

  private RetentionLimits readLimits() {
    Map<String, Long> maxBytesByPrefix = new HashMap<>();
    for (ConfigSection limit : root.getSections("limits", LIMIT_KEYS)) {
      String logPrefix = limit.getLogPrefix();
      long maxBytes = limit.getValue("maxRetainedBytes", Units::parseByteSize);
      if (maxBytes == 0) {
        throw limit.createError("maxRetainedBytes", "must be greater than 0");
      }
      if (maxBytesByPrefix.put(logPrefix, maxBytes) != null) {
        throw limit.createError("logPrefix", "'%s' has two limits".formatted(logPrefix));
      }
    }
    return new RetentionLimits(
        maxBytesByPrefix,
        root.findValue("consumers.maxHeldShare", NodeConfigLoader::parseShare).orElse(0.0),
        QuotaConfig.readQuotas(root));
  }

  /** The sign is required, so that the beginning of a value is not a lower cap. */
  private static double parseShare(String text) {
    if (!text.matches("[1-9][0-9]?%")) {
      throw new IllegalArgumentException("'" + text + "' is not a percentage from 1% to 99%");
    }
    return Integer.parseInt(text.replace("%", "")) / 100.0;
  }

  private NodeSettings readNodeSettings(String listenAddress) {
    String advertisedAddress = readAddress("advertisedAddress", listenAddress);
    if (matchesIpAddress(advertisedAddress, InetAddress::isAnyLocalAddress)) {
      throw root.createError(
          "advertisedAddress",
          "%s is a wildcard address; set the HOST:PORT that clients and peers connect to"
              .formatted(advertisedAddress));
    }
    NodeSettings defaults = NodeSettings.createDefault(advertisedAddress);
    RepairSettings repair = defaults.repair();
    ControllerSettings controller = defaults.controller();
    return new NodeSettings(
        advertisedAddress,
        defaults.joinSourceTimeout(),
        new RepairSettings(
            repair.scanInterval(),
            readByteSize("repair.bytesPerSecond", repair.bytesPerSecond()),
            readDuration("repair.historyGracePeriod", repair.historyGracePeriod()),
            repair.recoveryDelay()),
        new ControllerSettings(
            controller.tombstoneGenerationInterval(),
            readDuration("controller.stallTimeout", controller.stallTimeout()),
            readDuration("controller.restartTimeout", controller.restartTimeout()),
            readDuration("controller.slowSyncThreshold", controller.slowSyncThreshold()),
            readDuration("controller.recoveryDelay", controller.recoveryDelay())),
        root.findValue("zone", ConfigSection::requireNotBlank).orElse(null),
        defaults.deletedLogs());
  }

  private void checkPlaintext(String key, String address, String tlsKeys) {
    boolean isLoopback =
        Addresses.parse(address).getHostString().equals("localhost")
            || matchesIpAddress(address, InetAddress::isLoopbackAddress);
    if (!readBoolean("allowPlaintext", false) && !isLoopback) {
      throw root.createError(
          key,
          "%s is not a loopback address. Configure %s, or set 'allowPlaintext: true' to run without encryption and access control"
              .formatted(address, tlsKeys));
    }
  }

  private String readAddress(String key, String defaultAddress) {
    return root.findValue(key, NodeConfigLoader::validateAddress).orElse(defaultAddress);
  }

  private boolean readBoolean(String key, boolean defaultValue) {
    return root.findValue(key, NodeConfigLoader::parseBoolean).orElse(defaultValue);
  }

  private Duration readDuration(String key, Duration defaultValue) {
    Duration value = root.findValue(key, Units::parseDuration).orElse(defaultValue);
    if (value.isZero()) {
      throw root.createError(key, "must be greater than 0");
    }
    return value;
  }

  private long readByteSize(String key, long defaultValue) {
    long value = root.findValue(key, Units::parseByteSize).orElse(defaultValue);
    if (value == 0) {
      throw root.createError(key, "must be greater than 0");
    }
    return value;
  }

  private static boolean matchesIpAddress(String address, Predicate<InetAddress> predicate) {
    InetAddress ipAddress =
        NetUtil.createInetAddressFromIpAddressString(Addresses.parse(address).getHostString());
    return ipAddress != null && predicate.test(ipAddress);
  }

  private static String validateAddress(String text) {
    if (Addresses.parse(text).getPort() == 0) {
      throw new IllegalArgumentException("invalid address '%s': the port is 0".formatted(text));
    }
    return text;
  }

  private static List<String> parseZooKeeperServers(String connectString) {
    return List.of(connectString.split("/", 2)[0].split(",", -1)).stream()
        .map(server -> validateAddress(server.strip()))
        .toList();
  }

  private static boolean parseBoolean(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true" -> true;
      case "false" -> false;
      default ->
          throw new IllegalArgumentException(
              "invalid boolean '%s': expected true or false".formatted(text));
    };
  }

  private static AccessRule.Level parseRight(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "read" -> AccessRule.Level.READ;
      case "consume" -> AccessRule.Level.CONSUME;
      case "write" -> AccessRule.Level.WRITE;
      case "admin" -> AccessRule.Level.ADMIN;
      default ->
          throw new IllegalArgumentException(
              "invalid right '%s': expected read, consume, write or admin".formatted(text));
    };
  }
}
