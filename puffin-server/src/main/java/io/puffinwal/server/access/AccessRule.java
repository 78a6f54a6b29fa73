package io.puffinwal.server.access;

/**
 * Grants {@code principal} a right on every log whose name starts with {@code logPrefix}.
 *
 * @param principal a certificate's common name, matched exactly
 * @param logPrefix the empty string for all logs
 */
public record AccessRule(String principal, Level right, String logPrefix) {
  /** Each level includes READ, and ADMIN includes all. */
  public enum Level {
    /** Read, tail, list, describe and resolve. Never fences. */
    READ,
    /** Open, commit for and drop the consumers whose log prefix starts with the rule's. */
    CONSUME,
    /** Open, append, truncate and delete. */
    WRITE,
    /** With the empty prefix, also the operations on the cluster. */
    ADMIN;

    boolean includesLevel(Level other) {
      return this == other || this == ADMIN || other == READ;
    }
  }

  /** Returns true if this rule grants everything that {@code other} does. */
  public boolean includesRule(AccessRule other) {
    return principal.equals(other.principal)
        && right.includesLevel(other.right)
        && other.logPrefix.startsWith(logPrefix);
  }
}
