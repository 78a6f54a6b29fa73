package io.puffinwal.protocol.metadatalog;

/**
 * When and by whom an epoch was opened, as its opener has recorded it.
 *
 * @param timeMillis the Unix time, which is positive unless this is {@link #UNKNOWN}
 * @param principal empty without TLS
 */
public record Opening(long timeMillis, String principal) {
  /** The opening of an epoch without timestamps. */
  public static final Opening UNKNOWN = new Opening(0, "");

  public boolean isKnown() {
    return timeMillis > 0;
  }
}
