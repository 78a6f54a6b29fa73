# A restored metadata store that looked current

Topic: verification. Date: 2027-01-10. Result: The progress check was wrong about one seed in 30,000. It now notices a state that arrives after the operator's check.

Seed 3000010967 of commit c853d0e1 failed `PROGRESS`: five of six nodes ran, and no partition served.

1. Zone c was paused at version 75, and the controller wrote 76 and 77.
2. Zone b and the metadata store were rolled back to 75, and the store then got another history up to 84.
3. Zone c resumed and answered the operator's query with 75, which that history includes. The operator rightly found no need for a rebuild, and so took no promises.
4. Zone c then adopted the first history's version 76, which had been on its way since before the pause. That is a fork, so all nodes waited for the automatic rebuild.
5. That rebuild needs every node, and b1 was down.

The manual describes this wait, and the check allows it while a restored store is unverified. But the simulated operator had declared the store verified in step 3, and never took that back.
The product cannot know in step 3 what a socket still holds, and its later reaction is the safe one.

The operator now withdraws its verdict if it kept the restored state and the disk of a running node holds a state that the store lacks. It reads the disks, not the nodes' own refusals, so a node that refuses a current store still fails the check.
After a real rebuild nothing is withdrawn. With this change the seed runs on, and recovers when b1 returns.
