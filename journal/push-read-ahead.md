# Pushes count as read-ahead

2027-01-09

Found by two independent testers (models), client part. 400 tails without demand held 190 MiB against a limit of 32 MiB. One tail with `setReadAheadBytes(1 GiB)` held 100 MiB against the cap of 8 MiB.

**Cause.** Only each tail's credit bounded its pushes, and the credit came from the uncapped setting.

**Fix.** A push that cannot be delivered at once is charged to the client's budget. Without budget it is dropped, and the tail continues with pages. The builder applies the cap.

**Cost.** While the budget is exhausted, a tail without demand or on an executor needs further round trips.

**Test.** `ReadAheadScenarioTest.pushesWithoutDemandCountAsReadAhead` and `capsTheCreditOfATail`.
