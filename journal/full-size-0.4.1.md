# Where the time goes at full size (0.4.1)

Topic: measurements. Date: 2027-01-10. Result: Not measured yet.

**Question.** Do writers leave a saturated voter at the customer's full load, which of two placements does so better, and what do the cheaper pushes and loops gain in the median?
One machine cannot carry 1.2 million records/s, and its `saturated-node` scenario has neither the hosts' pauses nor the cost of their packets.
