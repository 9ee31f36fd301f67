# `export` saved an older version than readers got

Found by a model tester of unproven leads. A leader without proof had met only a stale replica, and its repair note raised that replica's revision above the
others'. With the controllers down, `export` chose that view and saved version 1, while every lookup got version 2. `explain` and `status` chose likewise.

**Cause.** `NodeProbe` had its own order of views, by revision alone. Readers order by version first.

**Fix.** It uses `GetViewRequest::IsOlderThan`, as they do.

**Test.** `NodeProbe.TakesTheViewWithTheNewestVersionAsReadersDo`.
