# Large records from many clients collapsed the goodput

Topic: capacity. Date: 2027-01-10. Result: Fixed. A node reserves a frame at its start, and the frame can then finish.

Found by an independent tester of 0.4.0 (a model): find 4 of the limits tests of 0.4.0, `large-records-from-many-clients-collapse`.

**Symptom.** On nodes of 512 MiB, 96 clients needed 48 s or more for 288 records of 2 MiB, which 8 clients committed in 5 to 6 s. The nodes disconnected healthy writers in the middle of a frame.

**Cause.** `FrameReader` allocated a whole frame at its header, and `SessionBudget` then disconnected connections until the total fitted. No frame was sure to complete.

**Fix.** [Frame reservations](frame-reservations.md).

**Tests.** `FrameReservationTest` and `FrameReaderTest.holdsOnlyReceivedBytesUntilFrameIsReserved`. The script passed in three of three runs on a busy machine: 2.5 to 2.7 s with 96 clients, and 1.5 to 2.1 s with 8.
The last run, the only one of the final code, logged three disconnects for full buffers, and the others none. Their cause was not traced.
