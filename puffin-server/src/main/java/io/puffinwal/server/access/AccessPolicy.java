package io.puffinwal.server.access;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.message.MessageType;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides what an authenticated principal may do. */
public interface AccessPolicy {
  /** The policy of a plaintext cluster, whose connections have no identity. */
  AccessPolicy ALLOW_ALL = principal -> (right, name) -> true;

  /** The rights of one connection. */
  interface Rights {
    /** Returns true if {@code right} is held for the log, or cluster-wide if it is null. */
    boolean isAllowed(MessageType.Right right, @Nullable LogName name);
  }

  /** Returns the rights of {@code principal}, which is null on a plaintext connection. */
  Rights getRights(@Nullable String principal);

  /**
   * Returns true if {@code principal} has the nodes' prefix but names none of {@code nodeIds}. The
   * caller must refuse it, whatever {@link #getRights} returns.
   */
  default boolean isUnregisteredNode(@Nullable String principal, Set<String> nodeIds) {
    return false;
  }

  /** Returns the cause of a refusal that follows {@link #isUnregisteredNode}. */
  static String describeUnregisteredNode(@Nullable String principal) {
    return "Permission denied: principal=%s names no registered node. Register a new node with `puffin node add`."
        .formatted(principal);
  }

  /** Returns the cause of the refusal of a principal without the right {@code CONNECT}. */
  static String describeMissingRule(@Nullable String principal) {
    return "Permission denied: principal=%s has no rights. Add it to the nodes' access rules."
        .formatted(principal);
  }

  /** Returns the principals with a {@code consume} rule that covers {@code logPrefix}. */
  default List<String> listConsumingPrincipals(String logPrefix) {
    return List.of();
  }

  /** Returns a value that two policies share only if they grant the same rights. */
  default String getDigest() {
    return "";
  }

  /** Returns true only if {@code principal} keeps every right that {@code previous} gave it. */
  default boolean retainsRights(AccessPolicy previous, @Nullable String principal) {
    return equals(previous);
  }
}
