package io.puffinwal.examples.ledger;

/**
 * A transfer between two accounts of one shard.
 *
 * @param number counts the payer's payments from 0; with {@code payer} it is the idempotency key
 */
record Payment(int payer, long number, int payee, long amountCents) {
  Payment {
    if (number < 0 || amountCents <= 0) {
      throw new IllegalArgumentException(
          "number must be non-negative and amountCents positive: number=%d amountCents=%d"
              .formatted(number, amountCents));
    }
  }
}
