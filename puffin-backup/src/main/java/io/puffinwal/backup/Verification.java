package io.puffinwal.backup;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@link Backup#verifyObjects}.
 *
 * @param problems at most one for each shard, receipt and earlier head; empty if all is intact
 * @param head null if there is a problem, or no watermark yet
 * @param expiryTime retention has rewritten history before this time, which a head hash therefore
 *     does not prove; null if nothing has expired
 * @param lateSequencesByLogName the first record of each log that was stored after an earlier head,
 *     but is dated at most at its watermark. That head does not cover it, although a restore to its
 *     watermark has it. An import or a paused writer causes such records, and so could a forger
 */
public record Verification(
    int timeline,
    List<String> problems,
    @Nullable HeadHash head,
    @Nullable Instant expiryTime,
    Map<String, Long> lateSequencesByLogName) {}
