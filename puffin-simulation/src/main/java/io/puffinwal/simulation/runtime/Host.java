package io.puffinwal.simulation.runtime;

import org.jspecify.annotations.Nullable;

/** A machine. It outlives its processes, and network faults refer to it. */
public record Host(String name, int zoneIndex, boolean isStorageNode) {
  /** A machine that replaces another has that one's name and an apostrophe. */
  String getNodeId() {
    return name.replace("'", "");
  }

  /**
   * Returns the principal of a client on a host named {@code PRINCIPAL@NAME}, and otherwise null.
   */
  @Nullable String findClientPrincipal() {
    return name.contains("@") ? name.substring(0, name.indexOf('@')) : null;
  }

  @Override
  public String toString() {
    return name;
  }
}
