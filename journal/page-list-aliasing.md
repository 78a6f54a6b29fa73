# A commit read a record list that the application had reused

2027-01-09. Found by an independent tester (a model), client part.

## How it showed

An application committed a page of sequences 0-9 without waiting, and refilled that page's list with 10-19. The cursor became 20, and the next instance missed ten records.
A list that was only cleared stopped the whole client with an `IndexOutOfBoundsException` on its I/O thread.

## Cause

`LogPage` kept the application's list, and the commit read it later on the event loop.

## Fix

`LogPage` copies its list.

## Test

`ConsumerCursorScenarioTest.commitsOnlyTheRecordsThatAReusedListHadAtTheCall`.

## Cost

One copy of the references for each page that a consumer delivers.
