# The oracle rejected a valid join after an undone rebuild

2027-01-09. Found by seed 3748 of the simulator on 4449b566: "a0 joined without the committed position".

**How it showed.** a0 read both voters for its join, and these then committed an entry without it. A rebuild raised the generation, a restore undid that rebuild before any node had read it, and the controller recorded the join in the restored history.

**Cause.** The oracle was wrong. At the rebuild it required every commit so far of a0's next join, which is right in the rebuilt history, where the join must read again. It kept that requirement after the restore,
although R18 requires there only what was committed before a0 stopped voting.

**Fix.** A requirement that a rebuild sets exempts the joins at generations that were written before it. Those keep the previous one.

**Failed attempt.** The first fix exempted every state below the rebuild's version. An independent reviewer (a model) agreed that the product was safe, but showed that this also exempts joins that read after the rebuild, and wrote the stricter rule.

**Test.** `UndoneRebuildOracleTest`. The seed itself passes on that commit with the change; any later change of the product gives it another schedule.
