/** An account-shard ledger built on the public client API. */
@NullMarked
package io.puffinwal.examples.ledger;

import org.jspecify.annotations.NullMarked;
