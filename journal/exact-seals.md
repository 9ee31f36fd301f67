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
| Two numbers for each file, judged by the publish | **Chosen.** `RandomSavesTest` compares it with a model, over five saves in each layout. |

Two ranks that fail in turn leave the same folder and seals as two that each seal after their own file. The manual has the job seal once, so both are refused.

A delta's table of which nothing was rewritten is of one save. [The catalog](bugs/leftover-delta-sent-again.md) shows whether that was sent before.

A marker that came after the previous seal and before all of this save's files gets no time, so a publish goes by the one that it has then.

## Which seals bind

Every seal in or below PATH binds. So does one above it that lists anything in PATH. If none knows PATH, those above refuse it, since it was added later. A save with its own seal passes under an older one, and so does an export.

## What it costs

- A sparse file needs `--as-is`, even if it will not be read.
- A seal no longer shows that a table with fewer files and rows is whole. A smaller job, and a job whose last rank wrote nothing, seal the same folder. The first needs `--allow-shrink` once, or totals in its names.
- A trainer that rewrites or adds only some parts of a sealed table needs `--as-is`, as does one that seals a delta after each table. One that keeps its `ids.npy` needs `--skip ids.npy:time`.
- A job that moves from sealing its save to sealing each table needs `--skip SHA256SUMS` once.
- The list is about twice as long. The catalog has 2 to 4 more bytes for each table.
