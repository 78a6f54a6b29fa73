package io.puffinwal.server.access;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** One principal's rules. A lookup costs the same for any number of them. Immutable. */
final class RuleIndex {
  static final RuleIndex EMPTY = new RuleIndex(List.of());

  private final Set<AccessRule> rules;
  private final int[] prefixLengths;

  RuleIndex(List<AccessRule> rules) {
    this.rules = new HashSet<>(rules);
    prefixLengths = rules.stream().mapToInt(rule -> rule.logPrefix().length()).distinct().toArray();
  }

  /** Returns true if each rule of {@code other} is included in one of these. */
  boolean includesRules(RuleIndex other) {
    return other.rules.stream().allMatch(rule -> rules.contains(rule) || hasWiderRule(rule));
  }

  /** Returns true if one of these rules includes {@code rule} and differs from it. */
  boolean hasWiderRule(AccessRule rule) {
    for (int length : prefixLengths) {
      if (length <= rule.logPrefix().length()) {
        String prefix = rule.logPrefix().substring(0, length);
        for (AccessRule.Level level : AccessRule.Level.values()) {
          var candidate = new AccessRule(rule.principal(), level, prefix);
          if (candidate.includesRule(rule)
              && !candidate.equals(rule)
              && rules.contains(candidate)) {
            return true;
          }
        }
      }
    }
    return false;
  }
}
