# Only what could be a table's IDs is suspected

2027-01-10. This loosens [the rule that whatever is not read needs `--skip`](bugs/ids-in-settings.md), for IDs alone.

## The problem

A model that tried Sheaf as a new user had 7 of 11 sound PyTorch saves refused, and all 11 once the model had a BatchNorm. `epoch`, `train.log` and `num_batches_tracked` "may hold the IDs".
Lightning's and Transformers' layouts needed six or seven `--skip` flags. The printed flags always worked, so it learnt to paste them, and [one such paste served wrong rows](bugs/managed-collisions-numbered.md).
The guard asked a question about each bystander, which users cannot answer, in place of the one about the table, which they can.

## The choice

`--numbered` answers that question once: row i has ID i. It is the only way on that the refusal names. `--skip` still works, so old jobs go on.

Without the flag, IDs need a value for each row. So each bystander has the lengths of the lists that it could be: none for a scalar, a note or a matrix of weights, and any for a file that Sheaf cannot look into.
It is suspected if one of them is the table's, or a part's. That one comparison replaces the cases by type and by role, and the listing of flags for IDs. Logs are no data.

| The 11 saves, with a BatchNorm | Refused | Flags for the worst |
|---|---|---|
| Before | 11 | 7 `--skip` |
| Now, with no flag | 1: Transformers', for its `config.json` | `--numbered` |
| Now, with `--numbered` | 0 | |

## What stays suspected, and why

- **Settings.** An earlier check has three IDs in a `config.json`. Judging settings by their content has failed twice, and the flag is cheap.
- **A name that says so:** `row_offset`, and `user_ids` or a bare `vocab` beside the table `user`. A list is one short if the table has a row for padding, and a first row's number is a scalar. `position_ids` passes. These words were already in the code.
- **Pieces of a list.** Eight short lists in a dict, or a list of scalar tensors, have the table's length only together. I missed the first, and an earlier test caught it.
  I then gave the container a name of its own, and took that back: an old `--skip 'groups.*'` would not have matched it. The pieces carry its length.
- **Deletes and scales.** They have no length to go by, so only scalars and logs are newly excused beside a delta, and only logs beside 8-bit rows.

## Options that lost

| Option | Why not |
|---|---|
| `--numbered` implies `--allow-numbering` | One stays in a job for ever, and the other is given once. A job with tables of both kinds would lose the guard on those with IDs. |
| `--numbered` overrides a table's own IDs | It would serve wrong rows on a typo. They are used, and the flag is refused if no table needs it. |
| A star in `--table` crosses dots | `t_cat_*` would then match the optimizer's `t_cat_0.weight.exp_avg`, which is a matrix too. |

## What is lost

The 87 outside checks of input were run before and after. The one that newly fails publishes a pandas range index with no keyword, as is now meant. Four fail both times: two open bugs, and two that need old releases.

IDs in a file named like a log, and a map from ID to row that has another length and no telling name, now pass. Three tests pinned such refusals, and were changed with the rule:
a scalar called `base` (now `first_row`), a list of IDs renamed to `train.log`, and the flags that ordinary saves needed. Moving logs also let a Parquet part that was renamed to one go unread. A test caught that, and it is still known by its first bytes.
