package io.puffinwal.client.internal.append;

import io.puffinwal.client.internal.cluster.CallDispatcher;
import io.puffinwal.client.internal.cluster.OutcomeBacklog;
import io.puffinwal.protocol.Limits;

/** Charges the outcomes that wait for the callback executor to their loop's budget. Thread-safe. */
public record OutcomeCharge(MemoryBudget budget, CallDispatcher dispatcher)
    implements OutcomeBacklog.Memory {
  private static final int BLOCK_BYTES =
      OutcomeBacklog.OUTCOMES_PER_BLOCK * MemoryBudget.OVERHEAD_BYTES_PER_APPEND;

  @Override
  public void chargeBlock() {
    budget.chargeOutcomes(BLOCK_BYTES);
  }

  @Override
  public void releaseBlock() {
    budget.releaseOutcomes(BLOCK_BYTES);
    // Otherwise even the largest append has fitted before, so no wait depends on this release.
    if (budget.isScarce(Limits.MAX_BATCH_BYTES + BLOCK_BYTES)) {
      dispatcher.tryExecute(budget::notifyWaitingQueues);
    }
  }

  @Override
  public boolean isScarce() {
    return budget.isScarce(0);
  }

  @Override
  public long getLimitBytes() {
    return budget.getLimitBytes();
  }
}
