package io.puffinwal.ownership;

import java.time.Duration;

/**
 * The gauges and counters of one member. The first four describe the whole group, as of the
 * coordinator's last update.
 *
 * @param memberCount the members of the group
 * @param logCount the logs that at least one member lists
 * @param unservedLogCount those that no member serves
 * @param coordinatorSilence the time since that update
 * @param servedLogCount the logs that this member serves
 * @param standbyLogCount the logs of which it is the standby or the successor
 * @param takeoverCount how often it has started to serve a log
 * @param failureCount how often it has discarded a state because of an exception or a timeout
 * @param snapshotCount the snapshots that it has saved
 * @param snapshotFailureCount how often it has failed to write or save one, or to truncate after it
 */
public record GroupMetrics(
    int memberCount,
    int logCount,
    int unservedLogCount,
    Duration coordinatorSilence,
    int servedLogCount,
    int standbyLogCount,
    long takeoverCount,
    long failureCount,
    long snapshotCount,
    long snapshotFailureCount) {}
