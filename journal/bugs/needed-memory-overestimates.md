# Does `NeededMemory` refuse publishes that fit?

**No bug.** A model that read the controller suspected it, since the figure counts a replica's free slots.

It only chooses which node takes a seat or stands in, and no publish is judged by it: a node admits its own drafts. A spare passes if its limit is at least what the
leanest replica uses, which is within that replica's limit. So nodes that are all sized as `sheaf plan` advises always pass, unless a restart has loaded more than the limit.
`test_sizing.py` publishes rebuilds at exactly the advised size.

`sheaf publish --dry-run` does count free slots as used, so after very large deltas it may refuse what the publish itself would take. That was read, and not tried.
