# A close in an outage exhausted the heap

Topic: client. Date: 2027-01-10. Result: An unknown outcome stores no message.

- **Found by:** an independent tester of 0.4.0 (a model): find 4 of the client tests of 0.4.0, `close-in-outage-exhausts-heap`.
- **How it showed:** After a close with 449,389 pending appends, about 196,000 futures stayed incomplete.
- **Cause:** Each append, charged 112 bytes, received an exception with a message of about 200 characters.
- **Fix:** `OutcomeUnknownException` formats its message in `getMessage`, and the exceptions of one writer share the log's name.
- **Test:** `OutcomeUnknownExceptionTest`.
- **Script:** exits with 0.
