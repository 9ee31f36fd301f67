# An overloaded router stopped saying that it was cut off

**Found by** a model tester, by reading. It was not shown on real processes.

**Cause.** A router's health was one word that three places stored. A refused lookup stored "overloaded" over "cut off" for up to 50 ms, and over "in doubt" for a moment.
The periodic update could likewise store "serving" over a doubt that had just arisen. A client believes both words, so it could take a stale answer with no second opinion.

**Fix.** The time of the last doubt is kept beside the word, and each reply works out its health as it leaves. Overload replaces only "serving".
A lock around the three stores would also do, but every refusal would take it, just when the router is busiest.

**Tests.** `HealthTest.*`, which fail when overload is a plain store and the doubt is not read.
