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

One guess is still waived: a pause between the tables of a delta, which a slow job makes. What it was for, a table that is left in a reused folder, has better evidence. The seal that is about to be replaced shows which files
this save did not write, and the new one notes them as kept. Ranks may each seal after writing their own file, so a save that rewrites only kept files completes the one before.

## Which seals bind

Every seal in or below PATH binds. So does one above it that lists anything in PATH. If none knows PATH, those above refuse it, since it was added later. A save with its own seal passes under an older one.

## What it costs

- A sparse file needs `--as-is`, even if it will not be read.
- A seal no longer shows that a table with fewer files and rows is whole. A smaller job, and a job whose last rank wrote nothing, seal the same folder. The first needs `--allow-shrink` once, or totals in its names.
- A trainer that rewrites only some parts of a table in place needs `--as-is`.
- A job that moves from sealing its save to sealing each table needs `--skip SHA256SUMS` once.
- The list is about twice as long. The catalog has 2 to 4 more bytes for each table.
