# An intermediate of ZooKeeper's root passed as a separate authority

Topic: operations. Date: 2027-01-10. Result: A node also refuses a trusted certificate that one of the other file has signed.

Found by an independent tester of 0.4.0 (a model): find 7 of the security tests, `shared-root-authority-passes-check`.

The check validated only the node's own chains, which lacked the intermediate. An application could present it, and reach ZooKeeper. A link through an intermediate that neither file contains cannot be seen by a node.

Test: `refusesAnAuthorityThatZooKeepersRootHasSigned` in `TlsFilesTest`.

The scripts of these finds pass. The tests of the bug fail on 0.4.0.
