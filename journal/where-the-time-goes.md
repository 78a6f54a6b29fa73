# Where the time goes at full size, before the speed work of 0.4

Topic: measurements. Date: 2027-01-10. Result: Not yet measured.

## Question

At the customer's full load, through a zone's loss, do machines mostly compute, wait for each other, or wait for a few slow ones? One machine cannot carry
1.2 million records/s, and has no network that a replay can saturate. The smallest cluster that carries the load has 36 nodes and 102 writers.
