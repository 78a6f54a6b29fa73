package io.puffinwal.ownership.internal.group;

import java.time.Duration;

/**
 * The configuration of one member.
 *
 * @param rebalanceDelay as coordinator, how long a new member must run before items move to it
 */
public record MemberSettings(
    GroupLogNames names,
    String memberName,
    String zone,
    String address,
    ItemList items,
    Duration failureTimeout,
    Duration rebalanceDelay,
    boolean acceptsStandbys) {}
