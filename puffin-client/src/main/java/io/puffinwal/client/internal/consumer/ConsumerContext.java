package io.puffinwal.client.internal.consumer;

import io.puffinwal.client.internal.cluster.CallDispatcher;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.reader.ReadService;
import io.puffinwal.protocol.cluster.ConsumerRegistration;
import org.jspecify.annotations.Nullable;

/**
 * What the components of one running consumer share.
 *
 * @param clock null unless the consumer reports changes
 */
record ConsumerContext(
    ClusterView cluster,
    ReadService reads,
    CursorReader cursorReader,
    CallDispatcher dispatcher,
    ConsumerRegistration consumer,
    RegistrationCheck registration,
    EventBuffer buffer,
    @Nullable ConsumerClock clock,
    boolean hasPeriodicDelivery) {}
