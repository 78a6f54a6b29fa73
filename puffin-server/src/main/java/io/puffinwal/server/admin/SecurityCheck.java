package io.puffinwal.server.admin;

import io.puffinwal.protocol.message.SecurityFindings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** Turns the nodes' {@link SecurityFindings} into causes and warnings. */
final class SecurityCheck {
  private SecurityCheck() {}

  static List<HealthCause> listCauses(ClusterPoll poll) {
    List<HealthCause> causes =
        mergeFindings(poll, HealthCause.Kind.TLS_FILES_UNUSABLE, SecurityFindings::tlsFileErrors);
    causes.addAll(
        mergeFindings(
            poll, HealthCause.Kind.CONFIG_FILE_UNUSABLE, SecurityFindings::configFileErrors));
    return causes;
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
