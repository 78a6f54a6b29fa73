# An export omitted unmigrated cursors with exit code 0

Topic: recovery. Date: 2027-01-10. Result: Such an export reports a problem.

Seen by an independent tester of 0.4.0 (a model), as a lead of the operator tests.

## How it showed

An export of directories of 0.3.0 lacked the cursors that a consumer had last stored under 0.2.0, so that consumer would receive records again.

## Cause

The export checked the migration of the registrations, but not that of the cursors.

## Fix

It checks both, and exits with 1.

## Test

`CrashedClusterExportTest.reportsCursorsThatAreNotMigrated`.
