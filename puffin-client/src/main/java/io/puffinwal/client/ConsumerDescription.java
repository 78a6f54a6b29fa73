package io.puffinwal.client;

import io.puffinwal.protocol.ConsumerName;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.cluster.ConsumerFlags;
import io.puffinwal.protocol.cluster.ConsumerRegistration;
import java.util.List;

/**
 * A registered consumer with its owner and its state.
 *
 * @param id differs between two registrations of one name, and after a reset of its cursors
 * @param principal its owner, or empty if it has none
 * @param includesInternalLogs see {@link ConsumerOptions#withInternalLogs}
 * @param isExemptFromCap see {@link ConsumerOptions#withCapExemption}
 */
public record ConsumerDescription(
    long id,
    String name,
    String logPrefix,
    String principal,
    boolean isExpired,
    boolean includesInternalLogs,
    boolean isExemptFromCap) {
  /** Creates the description of a consumer that was opened with neither option. */
  public ConsumerDescription(
      long id, String name, String logPrefix, String principal, boolean isExpired) {
    this(id, name, logPrefix, principal, isExpired, false, false);
  }

  /** Returns true if it reads the log {@code logName}, and so holds its truncated records. */
  public boolean holdsLog(String logName) {
    return new ConsumerRegistration(
            List.of(id),
            new ConsumerName(name, logPrefix),
            principal,
            /* revision= */ 0,
            /* isDropping= */ false,
            isExpired,
            /* format2Id= */ 0,
            new ConsumerFlags(includesInternalLogs, isExemptFromCap))
        .holdsLog(LogName.of(logName));
  }
}
