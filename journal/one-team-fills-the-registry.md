# One principal can fill the registry of consumers

Topic: consumers. Date: 2027-01-10. Result: The registry has only a total limit. KI-482 is open.

Found by an independent tester of 0.4.0 (a model): find 8 of the security tests of 0.4.0, `one-team-fills-consumer-registry`.

A team with only the right `consume` used a new consumer name per job. After about 1,320 jobs, other teams could not register, and a first `backup start` failed too.

Cause: `RegistryService` checks only the registry's total of 128 KiB.

Fix to try: reserve the last quarter for principals that use less than their share, as `SessionBudget.tryAddRequest` does for requests.

Test: `TeamIsolationScenarioTest.manyConsumersLeaveTheRegistryToOtherTeams`.
