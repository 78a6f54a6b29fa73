package io.puffinwal.testing;

import java.util.concurrent.ThreadLocalRandom;

/**
 * Addresses for servers whose port must be known before they bind it, or must survive a restart. A
 * port that was free a moment ago is unsuitable, because any socket may take it. Such servers use
 * fixed ports below the ephemeral range instead, in a subnet of their own.
 */
public final class LoopbackSubnets {
  private LoopbackSubnets() {}

  /** Returns a random prefix such as {@code 127.31.7.}, to which the caller adds the last octet. */
  public static String choosePrefix() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    return "127.%d.%d.".formatted(random.nextInt(1, 255), random.nextInt(256));
  }
}
