# `log list` removed trailing spaces from the last name

2027-01-09. Found by an independent tester (a model), commands part.

## How it showed

With the logs `ledger/7` and `ledger/7 `, the listing showed the first name twice.

## Cause

`OutputOptions.printResult` stripped all trailing whitespace in order to remove a line break. `Table` did the same to each row.

## Fix

The result gets a line break if it lacks one, and a table writes padding only before a further cell.

## Test

`LogCommandsIT.listsTheLastNameWithItsTrailingSpace`.

## Cost

None.
