# What the controller refuses to guess

2027-01-07

## The problem

With default settings and exit code 0, a draft that declared 1,000 rows committed 500. A reused retry key dropped new
rows. A killed delta's retry undid a later delta. A table changed its dimension, or lost its IDs, under its readers.
Publishing the same bad files twice retired the only good version. Each was reproduced from outside, on a local cluster.

The command, C++, Python and drafts all reach one `BeginDraft`, and so does a dry run. So the rules are pure functions
in the controller (`input_rules.cc`, `retry_keys.cc`), and a writer only reports facts. None of the choices below was
settled by a measurement; the options that lost were reasoned about, not built.

## Choices

**What identifies a retry's content.** Hashing the input before `BeginDraft` would read every input twice. The nodes'
digests describe the resulting table, which a delta's writer cannot compute. So each part reports a sum over what it
sent, the key keeps the total, and a commit says what it means to publish. Only a repeat of a published key pays for a
read without an upload. The request's fingerprint now hashes named values: it used to hash the encoded message, so any
new field would have broken every stored key. A stored fingerprint may match either function, which needs no marker.

**An aborted key keeps its base, but not its content.** People fix a refused input and run the same job again, so the
content stays free. The base is recorded when the draft opens, so it does not matter how the draft ends.

**Declared counts are exact.** They were documented as estimates. Treating them as lower bounds would break fewer
programs, but would accept a leftover part. An estimate must now say that it is one. The nodes count a replaced table's
different IDs, which catches two ranks that wrote the same half. They do not count a delta's, so its writers do, and
parts with equal digests count once. Two parts of a delta that overlap only partly are still counted twice.

**Tables of format 1 may have IDs.** Nothing stored says whether they do, and an equal row count proves nothing. So the
first replacement without IDs needs `--allow-numbering`, once for each table. The alternative is to renumber a keyed
table silently.

**Renamings are judged by name.** Equal content is no sign: a renamed checkpoint has new rows, and unrelated tables can
be equal. A list of known prefixes misses the next framework's, so any added step of a dotted path counts.

**Content is compared by digest, with every retained version.** Refusing a publish that changes nothing would fail a
scheduler's harmless rerun. It gets a number, and takes the place of its twin.

**`safe-to-stop` says no for any live holder of an open draft.** Counting holders does not work: a restarted node is
live again but has lost the finished parts, and the leader does not know which parts a node has. Allowing one restart
for each draft would need that knowledge to survive elections. The cost is that a restart waits for the draft to end.

**Machines are also told apart by the kernel's boot ID.** Containers have their own host names, but share that. It is
kept beside the host name, because it changes at each boot. A configured `machine` overrides both, which virtual
machines cloned from one running snapshot need.

## What it broke

The simulation failed at once: its publishers draw a new shape for each replacement. They now pass the flag, as the
outside checker's do.
