package io.puffinwal.server.access;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.runtime.transport.TlsSettings;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The policy of a TLS cluster: registered nodes hold every right, and any other principal only
 * those of its rules. Rules are resolved once per principal, so a check compares only that
 * principal's prefixes and, for a log, allocates nothing. Immutable.
 */
public final class RuleAccessPolicy implements AccessPolicy {
  private final TlsSettings tls;
  private final List<AccessRule> rules;
  private final Map<String, RuleIndex> indexByPrincipal = new HashMap<>();
  private final Map<String, Rights> rightsByPrincipal = new HashMap<>();
  private final String digest;

  /** Takes time linear in the number of {@code rules}, so a running node calls it off its loop. */
  public RuleAccessPolicy(TlsSettings tls, List<AccessRule> rules) {
    this.tls = tls;
    this.rules = List.copyOf(rules);
    rules.stream()
        .collect(Collectors.groupingBy(AccessRule::principal))
        .forEach(
            (principal, principalRules) -> {
              indexByPrincipal.put(principal, new RuleIndex(principalRules));
              rightsByPrincipal.put(principal, createRights(principalRules));
            });
    digest = computeDigest();
  }

  @Override
  public String getDigest() {
    return digest;
  }

  @Override
  public Rights getRights(@Nullable String principal) {
    if (principal != null && tls.isNodePrincipal(principal)) {
      return (right, name) -> true;
    }
    return rightsByPrincipal.getOrDefault(principal, (right, name) -> false);
  }

  @Override
  public boolean isUnregisteredNode(@Nullable String principal, Set<String> nodeIds) {
    return principal != null
        && tls.isNodePrincipal(principal)
        && !nodeIds.contains(principal.substring(tls.nodePrincipalPrefix().length()));
  }

  private static Rights createRights(List<AccessRule> rules) {
    byte[][] readPrefixes = collectPrefixes(rules, AccessRule.Level.READ);
    byte[][] writePrefixes = collectPrefixes(rules, AccessRule.Level.WRITE);
    byte[][] consumePrefixes = collectPrefixes(rules, AccessRule.Level.CONSUME);
    byte[][] adminPrefixes = collectPrefixes(rules, AccessRule.Level.ADMIN);
    return (MessageType.Right right, @Nullable LogName name) ->
        switch (right) {
          case CONNECT -> readPrefixes.length > 0;
          case READ -> (name == null || !name.isRegister()) && matchesPrefix(readPrefixes, name);
          case CONSUME -> matchesPrefix(consumePrefixes, name);
          case WRITE -> (name == null || !name.isRegister()) && matchesPrefix(writePrefixes, name);
          case WRITE_ANY -> writePrefixes.length > 0;
          case ADMIN -> matchesPrefix(adminPrefixes, name);
          case PEER, NONE -> false;
        };
  }

  @Override
  public List<String> listConsumingPrincipals(String logPrefix) {
    return rules.stream()
        .filter(rule -> rule.right() == AccessRule.Level.CONSUME)
        .filter(rule -> logPrefix.startsWith(rule.logPrefix()))
        .map(AccessRule::principal)
        .distinct()
        .toList();
  }

  @Override
  public boolean retainsRights(AccessPolicy previous, @Nullable String principal) {
    return previous instanceof RuleAccessPolicy policy
        && getIndex(principal).includesRules(policy.getIndex(principal));
  }

  private RuleIndex getIndex(@Nullable String principal) {
    return indexByPrincipal.getOrDefault(principal, RuleIndex.EMPTY);
  }

  /** Ignores the order of the rules, and each rule that another one includes. */
  private String computeDigest() {
    List<String> grants =
        rules.stream()
            .filter(rule -> !getIndex(rule.principal()).hasWiderRule(rule))
            .map(rule -> String.join("\0", rule.principal(), rule.right().name(), rule.logPrefix()))
            .distinct()
            .sorted()
            .toList();
    String text = tls.nodePrincipalPrefix() + "\0" + String.join("\0", grants);
    return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8)).toString();
  }

  private static byte[][] collectPrefixes(List<AccessRule> rules, AccessRule.Level level) {
    return rules.stream()
        .filter(rule -> rule.right().includesLevel(level))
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
