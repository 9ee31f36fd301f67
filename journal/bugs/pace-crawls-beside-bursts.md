# A publish crawled when the path's delay came and went

**Found by** a model tester of [the pacing of uploads](uploads-crowd-out-lookups.md), which caused it. Beside a program that used a third of a link in two bursts a second, a publish
took 105 s, where `6ff5b9c` took 19. A path with 25 ms more delay half of the time was ten times slower than one that always had it.

**Cause.** A writer cut its rate for every delay, whoever made it, and gave that up after 32 cuts in vain. But each free 10 ms took one of those back, so any path that was free
part of the time kept it cutting, down to about 1 MB/s.

**The difficulty.** One of sixteen writers that share a full link sees the same as one writer beside another program's bursts: a low rate, and a delay that returns twice a second. Only
an experiment tells them apart, and it works only if all the writers make it at once.

| Option | Verdict |
|---|---|
| Forget futile cuts by time | Writers that share a link cut several times a second too, and would all give up. |
| A floor at a third of the best rate | Writers that start one after another each once had most of the link, so their floors add up to more. One that starts in a burst never learns a good rate. |
| Give up when each delay begins at a lower rate than the last | It shows nothing once the rate has reached its low. |
| Lift the limit together now and then, and compare | It makes lookups late each time. |
| Halve the rate together now and then, and accept the delay that stays | Kept. The wall clock says when: the first second of every four. Wrong clocks make writers yield less, which is what `6ff5b9c` did. |

Only the last was built. It takes two lulls, since a writer that starts during one fills the queue by itself.

**Wrong guess.** Lulls at first went on for as long as a delay was tolerated, to notice its end. That slowed a writer on a path that had only changed, and an older test caught it.

**Cost.** One run each, on a busy machine:

| | `6ff5b9c` | Before | After |
|---|---|---|---|
| 211 MB beside bursts that use a third of the link, s | 19 | 105 | 25 |
| The same with a sixth, s | 16 | 48 | 25 |
| 106 MB with 25 ms more delay half of the time, s | 9 | Over 60 | 15 |
| 8 and 16 writers on full links: the share of the link that they use, % | | 69 to 82 | 59; 54 |
| The same: lookups on time, % | 4 to 29 | 97 to 100 | 99.6; 98.7 |

**Test.** `SendPaceTest.ADelayThatComesAndGoesDoesNotStarveTheSenders`. Its senders got as little as 2% of the link, and now get 40% or more. The worst rhythm is one whose delay often misses a lull.
