package io.puffinwal.protocol.metadatalog;

/**
 * The open that has last created a log again after its deletion. An entry replaces the previous
 * one, so this is how a consumer learns of a deletion that it has not seen.
 *
 * @param sequence the end of the deleted log, where the new one starts
 */
public record Creation(long epoch, long sequence) {
  /** The log was not created again since feature level 6. */
  public static final Creation FIRST = new Creation(0, 0);
}
