package io.puffinwal.server.hold;

import io.puffinwal.protocol.ConsumerName;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.cluster.ConsumerRegistration;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.server.session.Session;
import org.jspecify.annotations.Nullable;

/** Decides who may use a consumer. Each method returns the refusal, or null. */
final class ConsumerAccess {
  private ConsumerAccess() {}

  /** A plaintext connection has no principal, and every right. */
  static @Nullable Failure checkUse(Session session, ConsumerRegistration consumer) {
    if (!hasRight(session, MessageType.Right.CONSUME, consumer.name())) {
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

  static @Nullable Failure checkDrop(Session session, ConsumerRegistration consumer) {
    return hasRight(session, MessageType.Right.ADMIN, consumer.name())
        ? null
        : checkUse(session, consumer);
  }

  private static boolean hasRight(Session session, MessageType.Right right, ConsumerName name) {
    return session
        .getRights()
        .isAllowed(right, name.logPrefix().isEmpty() ? null : LogName.of(name.logPrefix()));
  }
}
