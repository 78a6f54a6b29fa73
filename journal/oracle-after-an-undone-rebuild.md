# The oracle rejected a valid join after an undone rebuild

2027-01-09. Found by seed 3748 of the simulator on 4449b566: "a0 joined without the committed position".

**How it showed.** a0 read both voters for its join, and these then committed an entry without it. A rebuild raised the generation, a restore undid that rebuild before any node had read it, and the controller recorded the join in the restored history.

**Cause.** The oracle was wrong. At the rebuild it required every commit so far of a0's next join, which is right in the rebuilt history, where the join must read again. It kept that requirement after the restore,
although R18 requires there only what was committed before a0 stopped voting.

**Fix.** A requirement that a rebuild sets applies to states from that rebuild's version on. Earlier states keep the previous one.

**Test.** That seed on that commit fails without the change and passes with it. Any later change of the product gives the seed another schedule.
