package io.puffinwal.runtime.transport;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last usable contents of the files of {@link TlsSettings}. They are compared by content, so
 * every way to replace them is noticed. Thread-safe.
 */
public final class TlsFiles {
  /** The interval at which the owner calls {@link #reloadFiles}. */
  static final Duration RELOAD_INTERVAL = Duration.ofSeconds(2);

  private static final Logger LOG = LoggerFactory.getLogger(TlsFiles.class);

  private final TlsSettings settings;
  private Consumer<TlsMaterial> validator = candidate -> {};
  private boolean wasExpiring;
  private volatile TlsMaterial material;
  private volatile CertificateValidity authorityValidity;
  private volatile @Nullable String reloadError;

  /**
   * Reads the files.
   *
   * @throws IllegalArgumentException if they are unusable
   */
  public TlsFiles(TlsSettings settings) {
    this.settings = settings;
    material = TlsMaterial.load(settings);
    authorityValidity = material.getAuthorityValidity(Instant.now());
  }

  /**
   * Applies {@code newValidator} to the current material, and to every later candidate before the
   * validators that were added earlier. It rejects by throwing {@link IllegalArgumentException}.
   */
  public synchronized void addValidator(Consumer<TlsMaterial> newValidator) {
    validateMaterial(newValidator, material);
    validator = newValidator.andThen(validator);
  }

  public TlsSettings getSettings() {
    return settings;
  }

  public TlsMaterial getMaterial() {
    return material;
  }

  /** Returns {@link TlsMaterial#getAuthorityValidity} as of the last reload, at no cost. */
  public CertificateValidity getAuthorityValidity() {
    return authorityValidity;
  }

  /** Returns why the files are unusable while their previous contents remain in use, or null. */
  public @Nullable String getReloadError() {
    return reloadError;
  }

  /** Calls {@link #reloadFiles} periodically until {@code executor} is shut down. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failure becomes the reload error.
  public void scheduleReloads(ScheduledExecutorService executor) {
    long intervalMillis = RELOAD_INTERVAL.toMillis();
    executor.scheduleWithFixedDelay(
        this::reloadFiles, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
  }

  /** Reads the files, which may block, and applies them if they are usable and have changed. */
  public synchronized void reloadFiles() {
    try {
      TlsMaterial candidate = material.reloadFiles(settings);
      if (!candidate.equals(material)) {
        validateMaterial(validator, candidate);
        material = candidate;
        LOG.info("Reloaded TLS certificate {}: {}", settings.certificateFile(), candidate);
      }
      reloadError = null;
    } catch (RuntimeException e) {
      // Security providers throw various unchecked exceptions, none of which may end the reloading.
      String error = e instanceof IllegalArgumentException ? "" + e.getMessage() : e.toString();
      if (!error.equals(reloadError)) {
        LOG.warn("Keeping the previous TLS certificate. {}", error);
      }
      reloadError = error;
    }
    authorityValidity = material.getAuthorityValidity(Instant.now());
    CertificateValidity validity = material.getChainValidity();
    boolean isExpiring = validity.isExpiringAt(Instant.now());
    if (isExpiring && !wasExpiring) {
      LOG.warn("Renew TLS certificate {}: {}", settings.certificateFile(), validity);
    }
    wasExpiring = isExpiring;
  }

  private void validateMaterial(Consumer<TlsMaterial> check, TlsMaterial candidate) {
    try {
      check.accept(candidate);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "Cannot use TLS certificate %s: %s".formatted(settings.certificateFile(), e.getMessage()),
          e);
    }
  }
}
