package io.puffinwal.protocol.message;

import java.util.List;

/**
 * The part of a {@link NodeCheck} about certificates, ACLs and reloaded rules.
 *
 * @param tlsFileErrors what would stop the next start of the node or of a ZooKeeper server
 * @param configFileErrors why the node keeps its previous access rules and limits
 * @param warnings expiring certificates and unprotected znodes
 * @param accessDigest equal on nodes whose applied rules grant the same rights
 */
public record SecurityFindings(
    @Field(1) List<String> tlsFileErrors,
    @Field(2) List<String> configFileErrors,
    @Field(3) List<String> warnings,
    @Field(4) String accessDigest) {
  public static final SecurityFindings NONE =
      new SecurityFindings(List.of(), List.of(), List.of(), "");

  public SecurityFindings withAccessDigest(String digest) {
    return new SecurityFindings(tlsFileErrors, configFileErrors, warnings, digest);
  }
}
