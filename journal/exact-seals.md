# A seal is exact, and excuses nothing

2027-01-09

## The problem

The manual says to seal every save. Model testers found ten ways in which that did harm or no good. They had two causes.

- **A seal went through the code for plain lists.** That code guesses, since nobody knows in which folder `sha256sum` was run. It drops leading steps until a name fits, lets any checksum cover a file, and heeds a list only once one of its lines matches. A seal's names need no guess.
- **Any list turned off the checks of holes and times.** That is right for a copy, which loses both. But a job whose rank had died went on to `sheaf seal`, and so a folder that had been refused was published.

Each guard had passing tests. None combined two.

## The rule

A sealed folder has exactly the listed files, and they are judged as they would have been without the seal, at the moment of sealing.

`input/seal_check.h` compares names for both readers. `RandomSavesTest` draws layouts, inner seals, namesakes and PATHs from a seed. It demands that damage after the seal is refused or changes no row, and that a save
which was damaged before the seal gets the verdict that it gets unsealed.

## Where times are judged

| Option | Outcome |
|---|---|
| A publish judges the files' present times, seal or not | It refuses every slow copy, which is what a seal is for. Not built. |
| `seal` judges them | The first plan, dropped on paper. `seal` knows neither which files will be read nor whether they are a delta. Dense weights that are saved 10 s after a checkpoint's `.metadata` would fail it. A pause under a fresh `_SUCCESS` is refused in a delta and accepted in a whole table, so one of the two would be wrong. |
| `seal` records them in comments, and a publish judges those | **Chosen.** It is the same code as for an unsealed folder, and works after a copy and in S3. |

Holes need no such knowledge, so `seal` refuses them itself, while the job can still fail. `--as-is` records no times. Earlier seals have none either, and so mean what they did.

One guess is still waived: a pause between the tables of a delta, which a slow job makes. What it was for, a table that is left in a reused folder, has better evidence.

## What a reused folder kept

**Each seal ends a save, and what is published as one must be of one save.** That is a table, a partition of one, or a delta with all its tables. For each file, the seal notes the save that changed its bytes and the last
that wrote them. No file may have been last written before another was changed or, in a delta, written. No time span and no kind of file is an exception.

| Option | Outcome |
|---|---|
| `seal` guesses whether it begins a save or completes one, from which files changed and from a pause of 30 minutes | Built first, and deleted. It judged the whole folder, before anybody knew which files would be read. Each repair of it bred another find, in both directions. |
| No evidence from the earlier seal, as in `cb1553f8` | A rank that wrote nothing is served from the save before. |
| `seal` refuses a folder that has a seal | It stops every job that overwrites its folder in full. |
| Only the catalog remembers files | It never sees a save that was refused, so ranks that fail in turn pass. |
| A seal that only adds files continues the save | Parts with new names join the old ones. |
| One number for each file | A rank that is retried, and writes the same bytes, would spoil a sound save. So would a copy that is sealed again. |
| Two numbers for each file, judged by the publish | **Chosen.** `RandomSavesTest` compares it with a model, over seven saves in each layout. `test_saves.py` has the table of histories. |

Two ranks that fail in turn leave the same folder and seals as two that each seal after their own file. The manual has the job seal once, so both are refused.

### Evidence in place of names

That rule then gained guesses, and model testers found about 25 faults in them. Each guess stood in for a fact that some part of the system has.

| Question | The guess, now deleted | The evidence |
|---|---|---|
| Which files are the other parts of a draft? | Those whose paths differ in a writer's number, by a list of words. It refused `node0` beside `node1` and `100/` beside `200/`, and missed `east` beside `west`. | The parts that are sent. Each tells the controller its tables' saves, and those whose seals descend from one are compared. |
| Is a delta that was not rewritten a leftover? | For a draft, yes if anything else in its seal is newer. Otherwise, only if it is among the last four. | It can do harm only if its table has had newer rows. A table's record has the time of its newest, and the seal has the delta's. |
| Are new times those of a copy? | Yes, if no byte is new. | The list records its own time, which such a copy loses too. |
| Were IDs that have their old time written? | Yes, if the file is named like IDs and was born again. That served new rows under old IDs, after a table's folder was restored. | None, so they count as kept. |
| Is `k=v` a partition or a writer's folder? | A partition, unless its words or value suggest a writer. | None. Only six columns of time may stay, and the caller can name others. |
| Is another tool's list of the last save? | Always. | Only if it leaves data out. If it contradicts a file, the seal is refused. |

| Option that lost, on paper | Why |
|---|---|
| A part's fellows are its namesakes one step away in the seal | The nearest may be another table or another step, so it guesses again. |
| Refuse only the part that shows the mixture | If the stale part came first, sealing again and resending the other would pass. So the draft is discarded. |
| Refuse every delta that a later seal found unchanged | It stops a retried job, and a queue of deltas below one seal. |
| Date every change by its publish | It stops that queue too. But each change counts as later than the last, since it may go back to an old save. |
| Use those times for markers too, and forget the last four deltas | A trainer writes one delta while the one before is published, and marks it afterwards. |
| A first seal excuses a pause or an early marker | A folder whose job removed the old seal, or never had one, would lose its only guard. |

A marker that came after the previous seal and before all of this save's files gets no time, so a publish goes by the one that it has then.

## Which seals bind

Every seal in or below PATH binds. So does one above it that lists anything in PATH. If none knows PATH, those above refuse it, since it was added later. A save with its own seal passes under an older one, and so does an export.

## What it costs

- A sparse file needs `--as-is`, even if it will not be read.
- A seal no longer shows that a table with fewer files and rows is whole. A smaller job, and a job whose last rank wrote nothing, seal the same folder. The first needs `--allow-shrink` once, or totals in its names.
- A trainer that rewrites or adds only some parts of a sealed table needs `--as-is`, as does one that seals a delta after each table. One that keeps its `ids.npy`, or copies it in with its time, needs `--skip ids.npy:time`.
- A draft of two saves is refused only after its parts' upload, and only by a controller of this release.
- A job that moves from sealing its save to sealing each table needs `--skip SHA256SUMS` once.
- The list is about twice as long. The catalog has 10 to 12 more bytes for each table, and 12 for each part of an open draft. A sealed part adds about 40, and 2 for each table if its folder has old files.
