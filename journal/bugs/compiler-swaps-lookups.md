# A compiler might swap two lookups (not reproduced)

**Suspected by** the model that wrote [the operator](../torch-operator.md). If a compiler ran the second of two independent lookups first, a cut-over between them would show a version going back in program order.

A model tester saw none in 62,842 calls through 40 cut-overs. We then tempted Inductor 2.10 with a first lookup whose IDs are costly, and a second whose rows are needed sooner. The generated code kept their order.

Nothing forbids a swap, but the client's floor holds in the order in which lookups run. Features that must share a version belong in one module.
