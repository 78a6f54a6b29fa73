# Blocking appends that wait for memory

2027-01-09

Found by independent testers (models), client part and known bugs. While stalled logs held the memory, a large blocking append blocked the small ones of other logs. One whose writer was closed waited until its timeout.

**Cause.** All callers of an event loop queued for one lock, whose holder waited for memory.

**Fix.** Each caller has its own ticket in `AdmissionQueue`, which also completes when its writer stops. The order stays FIFO while the used memory keeps falling. After 0.2 s without that, records that fit overtake for 2 s, and then the order is tried again.

**Rejected.** Always overtaking, because small records would starve a large one. A permanent switch, because the overtaking records themselves keep the memory in use.

**Test.** `BlockingAppendTest.smallRecordOvertakesACallerWhoseMemoryStalledLogsHold` and `closingAWriterEndsItsCallsThatWaitForMemory`.
