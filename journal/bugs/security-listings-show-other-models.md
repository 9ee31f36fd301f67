# Listings showed other models' names

**Found by** a model tester of the guards. `clients` showed other callers' errors with their table names, and `safe-to-stop` the keys of all drafts. `clients` also failed for a certificate without the default model.

**Cause.** Those calls took no scope, and nor did the call for metrics.

**Fix.** A caller with rights to only some models gets the code of another's error without its text, no key of another model, and no series of tables or models.
`clients` finds the servers through a model that the certificate covers.

**Test.** `RightsTest.ClientsWorksForAnyModelAndHidesOthersErrors`, `Commands.SafeToStopNamesNoOtherModelsKey`, `SecuredTest.TheMetricsOfTablesNeedRightsToAllModels`.
Seen to fail in a build with the fixes taken out.

**Cost.** A team sees the text of its other callers' errors only with a certificate for all models, since a server does not know which model an error concerns.
