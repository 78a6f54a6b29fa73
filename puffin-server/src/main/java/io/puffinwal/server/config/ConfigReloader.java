package io.puffinwal.server.config;

import java.time.Duration;
import java.util.List;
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
 * two consecutive reads have returned it, and not if it looks like a truncated copy.
 */
public final class ConfigReloader {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConfigReloader.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final Consumer<NodeConfig> onChange;
  private NodeConfig applied;

  /** The text of the last read, or the message of its failure. */
  private String lastReadResult;

  private volatile @Nullable String error;

  /** {@code onChange} runs on the polling thread. */
  public ConfigReloader(NodeConfig initial, Consumer<NodeConfig> onChange) {
    this.onChange = onChange;
    applied = initial;
    lastReadResult = initial.source().text();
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
      source = ConfigSource.readFile(applied.source().file(), applied.source().environment());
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
      if (!source.text().equals(applied.source().text())) {
        applyConfig(NodeConfigLoader.parseConfig(source));
      }
      error = null;
    } catch (RuntimeException e) {
      // No exception of the parser may end the polling.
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
    String defect = findDefect(candidate);
    if (defect != null) {
      throw new ConfigException(candidate.source().file() + ": " + defect);
    }
    applied = candidate;
    onChange.accept(candidate);
    LOGGER.info(
        "Reloaded {}: accessRuleCount={} limitCount={}. Other keys take effect at the next start",
        candidate.source().file(),
        candidate.accessRules().size(),
        candidate.limits().maxBytesByPrefix().size());
  }

  /** Returns why a file that is valid by itself cannot replace the applied one, or null. */
  private @Nullable String findDefect(NodeConfig candidate) {
    if ((candidate.tls() == null) != (applied.tls() == null)) {
      return "tls: adding or removing this section needs a restart";
    }
    if (!applied.accessRules().isEmpty()
        && !ConfigSection.parseSource(candidate.source(), NodeConfigLoader.KEYS).hasKey("access")) {
      return "access: this key is missing, so the file may be incomplete. To revoke all rights, write 'access: []'";
    }
    String text = candidate.source().text();
    String lastLine = text.substring(text.lastIndexOf('\n') + 1);
    List<String> appliedLines = applied.source().text().lines().toList();
    if (!lastLine.isBlank()
        && !appliedLines.contains(lastLine)
        && appliedLines.stream().anyMatch(line -> line.startsWith(lastLine))) {
      return "the last line '%s' may be incomplete. If it is complete, add a line break"
          .formatted(lastLine.strip());
    }
    return null;
  }

  private void reportError(RuntimeException cause) {
    String message =
        cause instanceof ConfigException ? String.valueOf(cause.getMessage()) : cause.toString();
    // The parser's messages span several lines.
    message = message.replaceAll("\\s+", " ").strip();
    if (!message.equals(error)) {
      LOGGER.warn("Keeping the previous access rules and limits. {}", message);
    }
    error = message;
  }
}
