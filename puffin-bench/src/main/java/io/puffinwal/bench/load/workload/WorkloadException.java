package io.puffinwal.bench.load.workload;

/** A workload that cannot be run. The message names the key, the value and the valid values. */
public final class WorkloadException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public WorkloadException(String message) {
    super(message);
  }
}
