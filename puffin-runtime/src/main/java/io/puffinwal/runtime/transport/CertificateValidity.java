package io.puffinwal.runtime.transport;

import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;

/** The validity period of a certificate. Immutable. */
public record CertificateValidity(String subject, Instant notBefore, Instant notAfter) {
  private static final Duration MAX_WARNING_PERIOD = Duration.ofDays(14);

  /** Automatic renewal is expected before the last twentieth of the validity period. */
  private static final int WARNING_PERIOD_DIVISOR = 20;

  public static CertificateValidity of(X509Certificate certificate) {
    return new CertificateValidity(
        certificate.getSubjectX500Principal().getName(),
        certificate.getNotBefore().toInstant(),
        certificate.getNotAfter().toInstant());
  }

  public boolean isValidAt(Instant time) {
    return !time.isBefore(notBefore) && !time.isAfter(notAfter);
  }

  /** Returns true if less than 14 days and less than 5% of the period remain at {@code time}. */
  public boolean isExpiringAt(Instant time) {
    Duration remaining = Duration.between(time, notAfter);
    Duration period = Duration.between(notBefore, notAfter);
    return remaining.compareTo(MAX_WARNING_PERIOD) < 0
        && remaining.compareTo(period.dividedBy(WARNING_PERIOD_DIVISOR)) < 0;
  }

  @Override
  public String toString() {
    return "subject='%s' notBefore=%s notAfter=%s".formatted(subject, notBefore, notAfter);
  }
}
