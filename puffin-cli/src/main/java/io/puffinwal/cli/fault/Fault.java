package io.puffinwal.cli.fault;

import java.io.IOException;

/**
 * A fault with a chosen target: how to inject it, and how to end it.
 *
 * @param recovery the operator's steps, which follow the removal of all faults of the round
 */
record Fault(String description, Action injection, Action removal, Action recovery) {
  /** One step that changes the cluster. */
  interface Action {
    Action NONE = () -> {};

    void runAction() throws IOException, InterruptedException;
  }

  Fault(String description, Action injection, Action removal) {
    this(description, injection, removal, Action.NONE);
  }
}
