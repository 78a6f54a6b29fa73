package io.puffinwal.cli.fault;

import java.io.IOException;

/** A fault with a chosen target: how to inject it, and how to end it. */
record Fault(String description, Action injection, Action removal) {
  /** One step that changes the cluster. */
  interface Action {
    void runAction() throws IOException, InterruptedException;
  }
}
