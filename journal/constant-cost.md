# Is the cost per record constant from 36 to 108 nodes?

Topic: measurements. Date: 2027-01-10. Result: Not run yet.

## Question

The simulator says that messages per record stay constant up to 300 nodes. It has no TLS, sockets or wake-ups, which are most of a record's cost, and [forwarding](forwarding.md) starts only above 48 nodes.
Does the CPU time per record stay within 1.15 times from 36 to 108 nodes, through a zone loss, with no failed append, stable placement and passing health?
At less than 20,000 records/s per node, fixed traffic hides the answer. That is 2.2 million records/s in all, which one machine cannot carry.
