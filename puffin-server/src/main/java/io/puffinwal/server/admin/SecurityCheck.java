package io.puffinwal.server.admin;

import io.puffinwal.protocol.message.SecurityFindings;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Turns the nodes' {@link SecurityFindings} into causes and warnings. */
final class SecurityCheck {
  private SecurityCheck() {}

  static List<HealthCause> listCauses(ClusterPoll poll) {
    List<HealthCause> causes =
        mergeFindings(poll, HealthCause.Kind.TLS_FILES_UNUSABLE, SecurityFindings::tlsFileErrors);
    causes.addAll(
        mergeFindings(
            poll, HealthCause.Kind.CONFIG_FILE_UNUSABLE, SecurityFindings::configFileErrors));
    causes.addAll(compareAccessRules(poll));
    return causes;
  }

  /** A principal that only two zones admit stops as soon as one of them does. */
  private static List<HealthCause> compareAccessRules(ClusterPoll poll) {
    Map<String, List<String>> nodeIdsByDigest = new LinkedHashMap<>();
    poll.checks()
        .forEach(
            (nodeId, check) ->
                nodeIdsByDigest
                    .computeIfAbsent(check.security().accessDigest(), _ -> new ArrayList<>())
                    .add(nodeId));
    if (nodeIdsByDigest.size() <= 1) {
      return List.of();
    }
    return List.of(
        new HealthCause(
            HealthCause.Kind.ACCESS_RULES_DIFFER,
            "These groups of nodes have different access rules or tls.nodePrincipalPrefix: %s. Give all nodes the same ones"
                .formatted(
                    nodeIdsByDigest.values().stream()
                        .map(List::toString)
                        .collect(Collectors.joining(" and ")))));
  }

  static List<HealthCause> listWarnings(ClusterPoll poll) {
    return mergeFindings(poll, HealthCause.Kind.SECURITY_WARNING, SecurityFindings::warnings);
  }

  /** Merges equal findings, since every node reports those about ZooKeeper or an authority. */
  private static List<HealthCause> mergeFindings(
      ClusterPoll poll,
      HealthCause.Kind kind,
      Function<SecurityFindings, List<String>> getFindings) {
    Map<String, List<String>> nodeIdsByFinding = new TreeMap<>();
    for (var entry : poll.checks().entrySet()) {
      for (String finding : getFindings.apply(entry.getValue().security())) {
        nodeIdsByFinding.computeIfAbsent(finding, _ -> new ArrayList<>()).add(entry.getKey());
      }
    }
    List<HealthCause> findings = new ArrayList<>();
    nodeIdsByFinding.forEach(
        (finding, nodeIds) -> {
          String others = nodeIds.size() == 1 ? "" : " and %d more".formatted(nodeIds.size() - 1);
          findings.add(
              new HealthCause(
                  kind, "Node %s%s: %s".formatted(nodeIds.getFirst(), others, finding)));
        });
    return findings;
  }
}
