package io.puffinwal.server.access;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.runtime.transport.TlsSettings;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The policy of a TLS cluster: nodes hold every right, and any other principal only those of its
 * rules. Rules are resolved once per connection, so a check compares only that principal's prefixes
 * and allocates nothing. Immutable.
 */
public final class RuleAccessPolicy implements AccessPolicy {
  private final TlsSettings tls;
  private final List<AccessRule> rules;

  public RuleAccessPolicy(TlsSettings tls, List<AccessRule> rules) {
    this.tls = tls;
    this.rules = List.copyOf(rules);
  }

  @Override
  public Rights getRights(@Nullable String principal) {
    if (principal != null && tls.isNodePrincipal(principal)) {
      return (right, name) -> true;
    }
    byte[][] readPrefixes = collectPrefixes(principal, AccessRule.Level.READ);
    byte[][] writePrefixes = collectPrefixes(principal, AccessRule.Level.WRITE);
    byte[][] adminPrefixes = collectPrefixes(principal, AccessRule.Level.ADMIN);
    return (MessageType.Right right, @Nullable LogName name) ->
        switch (right) {
          case CONNECT -> readPrefixes.length > 0;
          case READ -> matchesPrefix(readPrefixes, name);
          case WRITE -> matchesPrefix(writePrefixes, name);
          case WRITE_ANY -> writePrefixes.length > 0;
          case ADMIN -> matchesPrefix(adminPrefixes, name);
          case PEER, NONE -> false;
        };
  }

  private byte[][] collectPrefixes(@Nullable String principal, AccessRule.Level minLevel) {
    return rules.stream()
        .filter(rule -> rule.principal().equals(principal) && rule.right().compareTo(minLevel) >= 0)
        .map(rule -> rule.logPrefix().getBytes(StandardCharsets.UTF_8))
        .toArray(byte[][]::new);
  }

  /** A null {@code name} stands for the whole cluster, which only the empty prefix covers. */
  private static boolean matchesPrefix(byte[][] prefixes, @Nullable LogName name) {
    for (byte[] prefix : prefixes) {
      if (prefix.length == 0 || (name != null && name.startsWith(prefix))) {
        return true;
      }
    }
    return false;
  }
}
