package io.puffinwal.client.internal.consumer;

import io.puffinwal.protocol.ConsumerName;

/**
 * A consumer that retains records.
 *
 * @param consumerId selects its cursors; 0, which has none, while its drop is not provably
 *     committed
 */
record Registration(ConsumerName name, long consumerId) {}
