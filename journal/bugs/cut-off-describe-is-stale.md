# A client that nobody answered described an old version as the newest

**Found by** a model tester of the clients. A ranker that was cut off got the old version's metadata from `Describe()`, with no error, after a publish had returned.

**Cause.** `Directory::Sync` succeeds at its timeout if there is any view, which suits a connect.

**Fix.** Describing the newest version needs the answer to a request that left after the call began. A snapshot's version needs none.

**Cost.** `Describe()` fails with `unavailable` after 2 to 4 s of silence. **Test.** `Paths.AClientThatNobodyAnswersDescribesOnlyAVersionThatIsNamed`.
