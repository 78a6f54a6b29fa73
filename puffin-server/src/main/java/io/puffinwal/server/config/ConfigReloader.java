package io.puffinwal.server.config;

import io.puffinwal.server.access.AccessRule;
import io.puffinwal.server.usage.RetentionLimits;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports changes of the access rules and limits in a running node's configuration file. The file
 * is compared by content, so every way to replace it is noticed. Thread-safe.
 *
 * <p>The beginning of a YAML file is often valid by itself. Content is therefore used only after
 * two consecutive reads have returned it, and not if the {@link TruncationGuard} refuses it. A
 * valid {@code access} list is applied even from a refused file, so that no other key delays a
 * revocation.
 */
public final class ConfigReloader {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConfigReloader.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** The settings that a running node applies. */
  public record Rules(List<AccessRule> accessRules, RetentionLimits limits) {}

  private final NodeConfig initial;
  private final TruncationGuard guard;
  private final Consumer<Rules> onChange;
  private Rules applied;

  /** Null while only the access rules of a file are applied. */
  private @Nullable String appliedText;

  /** The text of the last read, or the message of its failure. */
  private String lastReadResult;

  private volatile @Nullable String error;

  /**
   * Stores the settings of {@code initial}, which {@code guard} has accepted, so the caller must
   * hold the data directory's lock. {@code onChange} runs on the polling thread.
   */
  public ConfigReloader(NodeConfig initial, TruncationGuard guard, Consumer<Rules> onChange) {
    this.initial = initial;
    this.guard = guard;
    this.onChange = onChange;
    applied = new Rules(initial.accessRules(), initial.limits());
    appliedText = initial.source().text();
    lastReadResult = initial.source().text();
    error = storeSettings();
  }

  /** Returns why the file is unusable while the previous rules remain in use, or null. */
  public @Nullable String getError() {
    return error;
  }

  /** Polls the file until {@code executor} is shut down. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failure becomes the error.
  public void schedulePolls(ScheduledExecutorService executor) {
    long intervalMillis = POLL_INTERVAL.toMillis();
    executor.scheduleWithFixedDelay(
        this::pollFile, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
  }

  synchronized void pollFile() {
    ConfigSource source;
    try {
      source = ConfigSource.readFile(initial.source().file(), initial.source().environment());
    } catch (ConfigException e) {
      if (recordRead(e.toString())) {
        reportError(e);
      }
      return;
    }
    if (!recordRead(source.text())) {
      return;
    }
    try {
      if (!source.text().equals(appliedText)) {
        NodeConfig candidate = NodeConfigLoader.parseConfig(source);
        if ((candidate.tls() == null) != (initial.tls() == null)) {
          // Plaintext has no access rules, so this file revokes none.
          reportError(
              new ConfigException(
                  source.file() + ": tls: adding or removing this section needs a restart"));
          return;
        }
        applyConfig(candidate);
      }
      error = storeSettings();
    } catch (RuntimeException e) {
      // No exception of the parser may end the polling.
      applyAccessRules(source);
      reportError(e);
    }
  }

  /** Returns true if the previous read had the same {@code result}. */
  private boolean recordRead(String result) {
    boolean isRepeated = result.equals(lastReadResult);
    lastReadResult = result;
    return isRepeated;
  }

  private void applyConfig(NodeConfig candidate) {
    guard.acceptConfig(candidate);
    applyRules(new Rules(candidate.accessRules(), candidate.limits()));
    appliedText = candidate.source().text();
  }

  /** Applies only the access rules of a refused file, if it has a valid list of them. */
  private void applyAccessRules(ConfigSource source) {
    List<AccessRule> rules;
    try {
      ConfigSection root = ConfigSection.parseKey(source, "access");
      if (!root.hasKey("access")) {
        return;
      }
      rules =
          TruncationGuard.restrictLastRule(
              root, NodeConfigLoader.readAccessRules(root, initial.tls()), applied.accessRules());
    } catch (RuntimeException e) {
      LOGGER.debug("The access rules of {} are unusable", source, e);
      return;
    }
    if (!Set.copyOf(rules).equals(Set.copyOf(applied.accessRules()))) {
      guard.acceptRules(rules);
      applyRules(new Rules(rules, applied.limits()));
      appliedText = null;
    }
  }

  private void applyRules(Rules rules) {
    applied = rules;
    storeSettings();
    onChange.accept(rules);
    LOGGER.info(
        "Reloaded {}: accessRuleCount={} limitCount={} quotaCount={}. Other keys take effect at the next start",
        initial.source().file(),
        rules.accessRules().size(),
        rules.limits().maxBytesByPrefix().size(),
        rules.limits().quotas().size());
  }

  /**
   * Returns the cause of a failure, or null. A full disk must stop neither start nor revocation.
   */
  private @Nullable String storeSettings() {
    try {
      guard.storeSettings();
      return null;
    } catch (IOException e) {
      return "the file is applied, but cannot be recorded in the data directory: " + e;
    }
  }

  private void reportError(RuntimeException cause) {
    String message =
        cause instanceof ConfigException ? String.valueOf(cause.getMessage()) : cause.toString();
    // The parser's messages span several lines.
    message = message.replaceAll("\\s+", " ").strip();
    if (!message.equals(error)) {
      LOGGER.warn(
          "Keeping the previous {}. {}",
          appliedText == null ? "limits" : "access rules and limits",
          message);
    }
    error = message;
  }
}
