package io.puffinwal.runtime;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The lifetime of a connection, a request or one of their resources. Scopes form a tree: closing
 * one closes its descendants, which cancels their queued work and releases their memory. A closed
 * scope is unlinked from its parent in constant time. Not thread-safe.
 */
public final class RequestScope {
  private @Nullable RequestScope parent;
  private @Nullable RequestScope firstChild;
  private @Nullable RequestScope previousSibling;
  private @Nullable RequestScope nextSibling;
  private @Nullable Runnable onClose;
  private boolean isClosed;

  /**
   * Returns a scope that closes no later than this one. {@code onClose} runs exactly once, during
   * this call if this scope is already closed.
   */
  public RequestScope openChild(Runnable onClose) {
    RequestScope child = new RequestScope();
    child.onClose = onClose;
    if (isClosed) {
      child.close();
      return child;
    }
    child.parent = this;
    child.nextSibling = firstChild;
    if (firstChild != null) {
      firstChild.previousSibling = child;
    }
    firstChild = child;
    return child;
  }

  /** If the scope is still open after {@code timeout}, closes it and runs {@code onTimeout}. */
  public void setDeadline(EventLoop loop, Duration timeout, Runnable onTimeout) {
    EventLoop.Timer timer =
        loop.schedule(
            timeout.toNanos(),
            () -> {
              close();
              onTimeout.run();
            });
    openChild(timer::cancel);
  }

  public boolean isClosed() {
    return isClosed;
  }

  /** Completes or cancels the scope, after its children, the newest first. Idempotent. */
  public void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    unlinkFromParent();
    while (firstChild != null) {
      firstChild.close();
    }
    if (onClose != null) {
      onClose.run();
      onClose = null;
    }
  }

  private void unlinkFromParent() {
    if (previousSibling != null) {
      previousSibling.nextSibling = nextSibling;
    } else if (parent != null) {
      parent.firstChild = nextSibling;
    }
    if (nextSibling != null) {
      nextSibling.previousSibling = previousSibling;
    }
    parent = null;
    previousSibling = null;
    nextSibling = null;
  }
}
