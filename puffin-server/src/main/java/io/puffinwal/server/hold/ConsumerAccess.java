package io.puffinwal.server.hold;

import io.puffinwal.protocol.ConsumerName;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.cluster.ConsumerRegistration;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.server.access.AccessPolicy;
import io.puffinwal.server.session.Session;
import org.jspecify.annotations.Nullable;

/** Decides who may use a consumer. Each method returns the refusal, or null. */
final class ConsumerAccess {
  private ConsumerAccess() {}

  /** A plaintext connection has no principal, and every right. */
  static @Nullable Failure checkUse(Session session, ConsumerRegistration consumer) {
    if (!hasRight(session.getRights(), MessageType.Right.CONSUME, consumer.name())) {
      return new Failure(
          Failure.Code.PERMISSION_DENIED,
          "Permission denied: the certificate lacks the right CONSUME for consumer=%s logPrefix=%s. Grant it in the nodes' access rules."
              .formatted(consumer.name().name(), consumer.name().logPrefix()));
    }
    return session.getPrincipal() == null || consumer.principal().equals(session.getPrincipal())
        ? null
        : new Failure(
            Failure.Code.PERMISSION_DENIED,
            "Permission denied: the consumer belongs to another principal: consumer=%s owner=%s principal=%s. Use another name, or let its owner or an admin drop it."
                .formatted(consumer.name().name(), consumer.principal(), session.getPrincipal()));
  }

  /**
   * An open takes a consumer without an owner only if no other principal can have registered it.
   * Format 2 and plaintext connections record no principal.
   */
  static @Nullable Failure checkFirstOwner(
      AccessPolicy policy, String principal, ConsumerName name) {
    return policy.listConsumingPrincipals(name.logPrefix()).stream().allMatch(principal::equals)
        ? null
        : new Failure(
            Failure.Code.PERMISSION_DENIED,
            "Permission denied: the consumer has no owner, and another principal may also consume its prefix: consumer=%s logPrefix=%s principal=%s. Let an admin run `puffin consumer assign`."
                .formatted(name.name(), name.logPrefix(), principal));
  }

  static @Nullable Failure checkAssignment(
      AccessPolicy policy, String principal, ConsumerName name) {
    return !principal.isEmpty()
            && hasRight(policy.getRights(principal), MessageType.Right.CONSUME, name)
        ? null
        : new Failure(
            Failure.Code.INVALID_REQUEST,
            "The new owner lacks the right CONSUME: consumer=%s logPrefix=%s principal=%s. Grant it in the nodes' access rules."
                .formatted(name.name(), name.logPrefix(), principal));
  }

  /** The cap protects the appends of all principals, so a consumer cannot exempt itself. */
  static @Nullable Failure checkExemption(Session session, ConsumerName name) {
    return hasRight(session.getRights(), MessageType.Right.ADMIN, name)
        ? null
        : new Failure(
            Failure.Code.PERMISSION_DENIED,
            "Permission denied: the certificate lacks the right ADMIN, which exempts a consumer from consumers.maxHeldShare: consumer=%s logPrefix=%s. Grant it in the nodes' access rules for this first open."
                .formatted(name.name(), name.logPrefix()));
  }

  static @Nullable Failure checkDrop(Session session, ConsumerRegistration consumer) {
    return hasRight(session.getRights(), MessageType.Right.ADMIN, consumer.name())
        ? null
        : checkUse(session, consumer);
  }

  private static boolean hasRight(
      AccessPolicy.Rights rights, MessageType.Right right, ConsumerName name) {
    return rights.isAllowed(
        right, name.logPrefix().isEmpty() ? null : LogName.of(name.logPrefix()));
  }
}
