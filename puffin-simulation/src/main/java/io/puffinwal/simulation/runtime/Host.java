package io.puffinwal.simulation.runtime;

/** A machine. It outlives its processes, and network faults refer to it. */
public record Host(String name, int zoneIndex, boolean isStorageNode) {
  /** A machine that replaces another has that one's name and an apostrophe. */
  String getNodeId() {
    return name.replace("'", "");
  }

  @Override
  public String toString() {
    return name;
  }
}
