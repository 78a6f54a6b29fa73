package io.puffinwal.server.access;

import static io.puffinwal.protocol.message.MessageType.Right.ADMIN;
import static io.puffinwal.protocol.message.MessageType.Right.CONNECT;
import static io.puffinwal.protocol.message.MessageType.Right.PEER;
import static io.puffinwal.protocol.message.MessageType.Right.READ;
import static io.puffinwal.protocol.message.MessageType.Right.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.message.MessageType.Right;
import io.puffinwal.runtime.transport.TlsSettings;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RuleAccessPolicyTest {
  private final AccessPolicy policy =
      new RuleAccessPolicy(
          new TlsSettings(Path.of("unused"), Path.of("unused"), Path.of("unused")),
          List.of(
              new AccessRule("ledger", AccessRule.Level.WRITE, "ledger/"),
              new AccessRule("ledger", AccessRule.Level.READ, "rates/"),
              new AccessRule("tenant", AccessRule.Level.ADMIN, "tenant/"),
              new AccessRule("operator", AccessRule.Level.ADMIN, "")));

  @Test
  void limitsEachRightToItsPrefix() {
    assertThat(listRights("ledger", "ledger/7")).containsExactly(CONNECT, READ, WRITE);
    assertThat(listRights("ledger", "rates/7")).containsExactly(CONNECT, READ);
    assertThat(listRights("ledger", "ledger")).containsExactly(CONNECT);
  }

  @ParameterizedTest
  @CsvSource({
    "ledger, WRITE, ledger/, true",
    "ledger, ADMIN, led, true",
    "ledger, WRITE, ledger/7, false",
    "ledger, READ, ledger/, false",
    "ledger, CONSUME, ledger/, false",
    "tenant, WRITE, ledger/, false"
  })
  void retainsRightsOnlyIfEachRuleIsCovered(
      String principal, AccessRule.Level level, String prefix, boolean isRetained) {
    AccessPolicy reloaded =
        new RuleAccessPolicy(
            new TlsSettings(Path.of("unused"), Path.of("unused"), Path.of("unused")),
            List.of(
                new AccessRule(principal, level, prefix),
                new AccessRule("ledger", AccessRule.Level.READ, "rates/")));

    assertThat(reloaded.retainsRights(policy, "ledger")).isEqualTo(isRetained);
    assertThat(reloaded.retainsRights(policy, "puffin-node-a1")).isTrue();
  }

  /** Pairwise comparisons of this many rules would take many minutes. */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void comparesManyRulesOfOnePrincipal() {
    var tls = new TlsSettings(Path.of("unused"), Path.of("unused"), Path.of("unused"));
    List<AccessRule> rules =
        IntStream.range(0, 200_000)
            .mapToObj(index -> new AccessRule("ledger", AccessRule.Level.WRITE, index + "/"))
            .toList();
    AccessPolicy complete = new RuleAccessPolicy(tls, rules);
    AccessPolicy reduced = new RuleAccessPolicy(tls, rules.subList(1, rules.size()));

    assertThat(complete.retainsRights(reduced, "ledger")).isTrue();
    assertThat(reduced.retainsRights(complete, "ledger")).isFalse();
    assertThat(reduced.getDigest()).isNotEqualTo(complete.getDigest());
  }

  @Test
  void omitsIncludedRulesFromTheDigest() {
    var tls = new TlsSettings(Path.of("unused"), Path.of("unused"), Path.of("unused"));
    var wideRule = new AccessRule("ledger", AccessRule.Level.WRITE, "ledger/");
    List<AccessRule> rules =
        List.of(
            new AccessRule("ledger", AccessRule.Level.READ, "ledger/"),
            new AccessRule("ledger", AccessRule.Level.WRITE, "ledger/7"),
            wideRule,
            wideRule);

    assertThat(new RuleAccessPolicy(tls, rules).getDigest())
        .isEqualTo(new RuleAccessPolicy(tls, List.of(wideRule)).getDigest());
  }

  @Test
  void grantsClusterOperationsOnlyWithEmptyPrefix() {
    assertThat(listRights("tenant", "tenant/7")).containsExactly(CONNECT, READ, WRITE, ADMIN);
    assertThat(listRights("tenant", null)).containsExactly(CONNECT);
    assertThat(listRights("operator", null)).containsExactly(CONNECT, READ, WRITE, ADMIN);
  }

  @Test
  void grantsPeerOperationsOnlyToNodes() {
    assertThat(listRights("puffin-node-a1", "ledger/7")).contains(PEER, WRITE);
    assertThat(listRights("operator", "ledger/7")).doesNotContain(PEER);
  }

  @Test
  void grantsNothingWithoutRule() {
    assertThat(listRights("ledger2", "ledger/7")).isEmpty();
    assertThat(listRights(null, "ledger/7")).isEmpty();
  }

  private List<Right> listRights(String principal, String logName) {
    AccessPolicy.Rights rights = policy.getRights(principal);
    return Stream.of(CONNECT, READ, WRITE, ADMIN, PEER)
        .filter(right -> rights.isAllowed(right, logName == null ? null : LogName.of(logName)))
        .toList();
  }
}
