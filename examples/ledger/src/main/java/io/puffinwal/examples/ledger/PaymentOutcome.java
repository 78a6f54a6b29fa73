package io.puffinwal.examples.ledger;

/** The answer to one submission of a payment. A retry gets the committed payment's outcome. */
enum PaymentOutcome {
  /** The payment is committed, and moved the money once. */
  APPLIED,
  /** The payment is committed, and the payer's balance was insufficient. */
  DECLINED,
  /** This submission never takes effect. Submit the payment to the shard's current owner. */
  ABSENT,
  /** The payment may be committed. Submit it unchanged to the shard's current owner. */
  UNKNOWN
}
