# A first import refused the token after its source's epoch

Topic: recovery. Date: 2027-01-10. Result: The epoch with which an import creates a log is not counted as a token.

Found by an independent tester in this round (a model): `first-import-consumes-next-token`.

The source had a token offset and had never seen a token. The import took its own epoch, 1, as the last token, and so reserved one epoch too many. The refusal was safe.

Test: `firstImportOfALogThatNeverHadATokenAcceptsTheNextEpoch` in `RestoredClusterScenarioTest`.
