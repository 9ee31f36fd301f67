# Five seeds of 10,000 that fail

They failed at `fd3aecbd`. Four were replayed at `4f2aebcb` with `sheaf-sim --replay`, and fail there too. None shows a wrong answer or a lost version. No assertion was changed, and CI's seeds do not include them.

| Seed | It says | What its trace shows |
|---|---|---|
| 5001385, 5001483 | The leader does not hear every node | [An open bug](bugs/empty-node-joins-left-out-node.md) |
| 1001012 | A node keeps files at rest | A failed sync left `copies.new` on a node that then had no copy, so no later write replaced it. The check allows that name, but not a ninth file. |
| 5000893 | A rebuild with no faults failed | A node whose syncs had failed refused a draft with that error, 0.6 s after its disk was mended. Whether it should have recovered sooner is not traced. |
| 5000812 | There is no cluster | The disks went back to their state at the founding, among foreign and old disks, and the leader ended with no catalog. Whether the run owed another `init` is not traced. |
