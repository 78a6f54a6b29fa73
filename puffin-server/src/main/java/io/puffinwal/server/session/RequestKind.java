package io.puffinwal.server.session;

/**
 * The requests that outlive their handler. Near the node's limit, a connection has a share for each
 * kind, so that its subscriptions do not keep it from committing cursors or finding new logs.
 */
public enum RequestKind {
  /** Ends with its response. */
  CALL,
  /** Pushes the records of one quorum log until it is cancelled. */
  SUBSCRIPTION,
  /** Pushes the changed logs of one partition until it is cancelled. */
  WATCH
}
