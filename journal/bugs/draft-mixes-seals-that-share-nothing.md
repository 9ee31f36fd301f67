# A draft mixes two saves whose seals share no ancestor (open)

**Found by** model testers. Each rank sealed only its own folder, and one wrote nothing. Or the job emptied its folder, and saved and sealed again, between two parts.

**Cause.** [Only seals that descend from one are compared](draft-mixes-ranks-across-two-seals.md). Others may be different machines', and [a sound draft looks the same](../inputs-that-look-alike.md).

| Option | Outcome |
|---|---|
| Refuse a part that is no newer than the served table, beside one whose folder has been saved over since | [Built](../../experiments/rank-seals/straddle.patch). It catches the idle rank only if the save before was published, and no delta followed. It also refuses a draft of days that are sealed one by one, if today's was rewritten. Not shipped. |
| Compare seals of one path that list the same names | On paper. Two machines with two ranks each leave those. |
| Compare all seals that one machine made at one path | [Built](../../experiments/rank-seals/place-and-rename.patch). It shows the emptied folder, but refuses a job that saves, seals and sends each part in turn from one scratch folder. Not shipped. |

**Test.** `test_a_rank_that_kept_its_own_sealed_folder_is_refused` and `test_a_draft_is_refused_if_its_folder_is_emptied_between_the_parts` are expected to fail.
