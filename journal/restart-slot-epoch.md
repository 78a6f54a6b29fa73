# `restartSlot` lost its epoch

Topic: consumers. Date: 2027-01-10. Result: It refuses an epoch that no token can exceed, and a move waits for the raised token.

**Symptom.** Find 7 of the consumer tests of 0.4.0, `restart-slot-with-large-epoch-stops-slot`, by an independent tester of 0.4.0 (a model): with `usedEpoch=2^62`, the slot was never assigned again. The same tester suspected that a planned move forgets `usedEpoch`, which a simulation confirmed.

**Cause.** The coordinator ignored reports from 2^62 - 2^32 on, even for a token that it had issued itself. A releasing owner reported only its release, and the successor took the next token.

**Fix.** `Worker.canExceedEpoch` is the rule of both the call and the coordinator. A releasing owner first reports the epoch, and its release only with the raised token. Coordinators of 0.4.0 accept that order.

**Test.** Two cases of `ConsumerGroupTest`. The script passes.
