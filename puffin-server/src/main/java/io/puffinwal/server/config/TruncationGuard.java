package io.puffinwal.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.puffinwal.runtime.InputFiles;
import io.puffinwal.server.access.AccessRule;
import io.puffinwal.server.quota.Quota;
import io.puffinwal.server.usage.RetentionLimits;
import io.puffinwal.storage.disk.FileDisk;
import io.puffinwal.storage.disk.OwnerOnlyFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refuses a valid configuration that may be the beginning of a longer file, if it would then widen
 * access or drop a limit. See journal/truncated-configuration.md. Not thread-safe.
 *
 * <p>The settings of the last accepted configuration are kept in the data directory, one per line
 * after a line with their CRC32C. They are only compared, and never applied.
 */
public final class TruncationGuard {
  static final String FILE_NAME = "accepted-settings";

  private static final Logger LOGGER = LoggerFactory.getLogger(TruncationGuard.class);
  private static final String CAP_KEY = "consumers.maxHeldShare";
  private static final String LIMIT_LABEL = "the limit for logPrefix=";
  private static final String LIMIT_SIZE_LABEL = "the size of the limit for logPrefix=";
  private static final String QUOTA_LABEL = "the quota for logPrefix=";
  private static final String RULE_LABEL = "the rule for principal=";
  private static final String END_MARKER_ADVICE = "end the file with the line '...'";

  /** The keys and sections whose absence removes a restriction, or every client's rights. */
  private static final List<String> GUARDED_KEYS =
      List.of("tls", "zookeeper.tls", "zookeeper.secretFile", "access", "quotas", CAP_KEY);

  private final Path directory;
  private SortedSet<String> storedSettings;
  private SortedSet<String> acceptedSettings;

  private TruncationGuard(Path directory) {
    this.directory = directory;
    storedSettings = readSettings(directory.resolve(FILE_NAME));
    acceptedSettings = storedSettings;
  }

  /**
   * Compares {@code config} with the last one that was accepted on its data directory, if any.
   * Writes nothing.
   *
   * @throws ConfigException if its file may be truncated
   */
  public static TruncationGuard open(NodeConfig config) {
    TruncationGuard guard = new TruncationGuard(config.dataDirectory());
    guard.acceptConfig(config);
    checkSecret(config);
    return guard;
  }

  /** The beginning of a secret, once it is in the ACL, locks out every node that has all of it. */
  private static void checkSecret(NodeConfig config) {
    Path file = config.zooKeeper().secretFile();
    ConfigSection root = NodeConfigLoader.parseRoot(config.source());
    if (file == null || !NodeConfigLoader.isEndMarkerRequired(root)) {
      return;
    }
    try {
      if (!new String(InputFiles.readBytes(file), UTF_8).endsWith("\n")) {
        throw root.createError(
            "zookeeper.secretFile",
            file
                + " lacks the final line break that requireEndMarker requires, so it may be incomplete");
      }
    } catch (IOException e) {
      throw root.createError("zookeeper.secretFile", "cannot read %s: %s".formatted(file, e));
    }
  }

  /** Throws ConfigException if a limit of {@code config} may have been cut off or shortened. */
  private void checkLimits(NodeConfig config, ConfigSection root) {
    checkKey(root, "limits");
    if (root.isUnterminated("limits")) {
      ConfigSection lastLimit = root.getSections("limits", NodeConfigLoader.LIMIT_KEYS).getLast();
      String logPrefix = lastLimit.getValue("logPrefix", text -> text);
      // Version 0.3.0 recorded the prefixes without their sizes.
      boolean hasSizes =
          acceptedSettings.stream().anyMatch(setting -> setting.startsWith(LIMIT_SIZE_LABEL));
      checkGrant(
          lastLimit,
          "logPrefix",
          hasSizes
              ? describeLimitSize(config.limits(), logPrefix)
              : LIMIT_LABEL + quoteValue(logPrefix));
      checkListEnd(config, root, "limits", LIMIT_LABEL);
    }
  }

  /**
   * Throws ConfigException if a quota, or one of its limits, may have been cut off or shortened.
   */
  private void checkQuotas(NodeConfig config, ConfigSection root) {
    if (root.isUnterminated("quotas")) {
      ConfigSection lastQuota = root.getSections("quotas", QuotaConfig.KEYS).getLast();
      // The beginning of a size or a percentage is invalid.
      checkTerminated(lastQuota, "logPrefix");
      checkTerminated(lastQuota, QuotaConfig.LOG_COUNT_KEY);
      checkListEnd(config, root, "quotas", QUOTA_LABEL);
    }
  }

  /**
   * Requires each accepted setting with {@code label} of a file that ends in the list {@code key}.
   */
  private void checkListEnd(NodeConfig config, ConfigSection root, String key, String label) {
    SortedSet<String> settings = listSettings(config);
    for (String setting : acceptedSettings) {
      if (setting.startsWith(label) && !settings.contains(setting)) {
        throw root.createError(
            key,
            "the file ends in this list and lacks %s, so it may be incomplete. To remove that limit, %s"
                .formatted(setting, END_MARKER_ADVICE));
      }
    }
  }

  /**
   * Makes {@code config} the reference for later files.
   *
   * @throws ConfigException if it may be truncated in a way that affects access or limits
   */
  void acceptConfig(NodeConfig config) {
    ConfigSection root = NodeConfigLoader.parseRoot(config.source());
    checkLimits(config, root);
    checkQuotas(config, root);
    checkLastValue(config, root);
    GUARDED_KEYS.forEach(key -> checkKey(root, key));
    acceptedSettings = listSettings(config);
  }

  /** Replaces the access rules of the reference, and keeps its other settings. */
  void acceptRules(List<AccessRule> rules) {
    SortedSet<String> settings = new TreeSet<>(acceptedSettings);
    settings.removeIf(setting -> setting.equals("access") || setting.startsWith(RULE_LABEL));
    addRules(settings, rules);
    acceptedSettings = settings;
  }

  /**
   * Returns the {@code rules} of {@code root}. If the file ends inside a value of the last one,
   * that rule grants only rights that {@code previousRules} also grant.
   */
  static List<AccessRule> restrictLastRule(
      ConfigSection root, List<AccessRule> rules, List<AccessRule> previousRules) {
    if (rules.isEmpty()) {
      return rules;
    }
    ConfigSection section = root.getSections("access", NodeConfigLoader.RULE_KEYS).getLast();
    boolean isPrincipalUnterminated = section.isUnterminated("principal");
    if (!isPrincipalUnterminated && !section.isUnterminated("logPrefix")) {
      return rules;
    }
    AccessRule last = rules.getLast();
    Set<AccessRule> result = new LinkedHashSet<>(rules.subList(0, rules.size() - 1));
    for (AccessRule previous : previousRules) {
      AccessRule completion =
          isPrincipalUnterminated && previous.principal().startsWith(last.principal())
              ? new AccessRule(previous.principal(), last.right(), last.logPrefix())
              : last;
      if (completion.includesRule(previous)) {
        result.add(previous);
      } else if (previous.includesRule(last)) {
        result.add(last);
      }
    }
    return List.copyOf(result);
  }

  /** Stores the accepted settings durably, unless they are stored. Needs the directory's lock. */
  void storeSettings() throws IOException {
    if (acceptedSettings.equals(storedSettings)) {
      return;
    }
    String body = String.join("\n", acceptedSettings);
    Path temporaryFile = directory.resolve(FILE_NAME + ".tmp");
    OwnerOnlyFiles.writeFile(temporaryFile, (computeChecksum(body) + "\n" + body).getBytes(UTF_8));
    Files.move(temporaryFile, directory.resolve(FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
    FileDisk.syncDirectory(directory);
    storedSettings = acceptedSettings;
  }

  /** The beginning of a prefix or of a principal's name grants other rights than the whole. */
  private void checkLastValue(NodeConfig config, ConfigSection root) {
    if (!config.accessRules().isEmpty()) {
      ConfigSection lastRule = root.getSections("access", NodeConfigLoader.RULE_KEYS).getLast();
      String grant = describeRule(config.accessRules().getLast());
      checkGrant(lastRule, "principal", grant);
      checkGrant(lastRule, "logPrefix", grant);
    }
  }

  private void checkGrant(ConfigSection section, String key, String grant) {
    if (!acceptedSettings.contains(grant)) {
      checkTerminated(section, key);
    }
  }

  private static void checkTerminated(ConfigSection section, String key) {
    if (section.isUnterminated(key)) {
      throw section.createError(
          key,
          "the file ends in this value without a final line break, so it may be incomplete. If it is complete, add a line break or quote the value");
    }
  }

  private void checkKey(ConfigSection root, String key) {
    boolean isPresent = root.hasKey(key) || root.hasSection(key);
    if (acceptedSettings.contains(key) && !isPresent && !root.hasEndMarker()) {
      boolean isList = List.of("limits", "quotas", "access").contains(key);
      throw root.createError(
          key,
          "this key was set and is now missing, so the file may be incomplete. To remove it, "
              + (isList ? "write '%s: []', or ".formatted(key) : "")
              + END_MARKER_ADVICE);
    }
  }

  private static SortedSet<String> listSettings(NodeConfig config) {
    RetentionLimits limits = config.limits();
    SortedSet<String> settings = new TreeSet<>();
    if (config.tls() != null) {
      settings.add("tls");
    }
    if (config.zooKeeper().tls() != null) {
      settings.add("zookeeper.tls");
    }
    if (config.zooKeeper().secretFile() != null) {
      settings.add("zookeeper.secretFile");
    }
    if (limits.maxHeldShare() > 0) {
      settings.add(CAP_KEY);
    }
    addRules(settings, config.accessRules());
    for (String logPrefix : limits.maxBytesByPrefix().keySet()) {
      settings.add("limits");
      settings.add(LIMIT_LABEL + quoteValue(logPrefix));
      settings.add(describeLimitSize(limits, logPrefix));
    }
    for (Quota quota : limits.quotas()) {
      settings.add("quotas");
      QuotaConfig.listLimitKeys(quota)
          .forEach(
              key -> settings.add(QUOTA_LABEL + quoteValue(quota.logPrefix()) + " with " + key));
    }
    return settings;
  }

  private static void addRules(SortedSet<String> settings, List<AccessRule> rules) {
    for (AccessRule rule : rules) {
      settings.add("access");
      settings.add(describeRule(rule));
    }
  }

  private static String describeLimitSize(RetentionLimits limits, String logPrefix) {
    return LIMIT_SIZE_LABEL
        + quoteValue(logPrefix)
        + ": "
        + limits.maxBytesByPrefix().get(logPrefix);
  }

  private static String describeRule(AccessRule rule) {
    return RULE_LABEL
        + "%s right=%s logPrefix=%s"
            .formatted(quoteValue(rule.principal()), rule.right(), quoteValue(rule.logPrefix()));
  }

  private static String quoteValue(String value) {
    return "'" + value.replace("\n", "\\n").replace("\r", "\\r") + "'";
  }

  /** A damaged file does not stop the node, because no edit of the configuration would help. */
  private static SortedSet<String> readSettings(Path file) {
    try {
      String[] parts = new String(InputFiles.readBytes(file), UTF_8).split("\n", 2);
      if (parts.length == 2 && parts[0].equals(computeChecksum(parts[1]))) {
        return new TreeSet<>(parts[1].lines().toList());
      }
      LOGGER.warn("Ignoring {}: its checksum is wrong", file);
    } catch (NoSuchFileException e) {
      LOGGER.debug("No configuration has been recorded in {}", file);
    } catch (IOException | IllegalArgumentException e) {
      LOGGER.warn("Ignoring {}: {}", file, e.toString());
    }
    return new TreeSet<>();
  }

  private static String computeChecksum(String text) {
    CRC32C checksum = new CRC32C();
    checksum.update(text.getBytes(UTF_8));
    return Long.toHexString(checksum.getValue());
  }
}
