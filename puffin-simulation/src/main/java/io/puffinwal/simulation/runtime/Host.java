package io.puffinwal.simulation.runtime;

/** A machine. It outlives its processes, and network faults refer to it. */
public record Host(String name, int zoneIndex, boolean isStorageNode) {
  @Override
  public String toString() {
    return name;
  }
}
