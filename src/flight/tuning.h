// Every constant of the read policy. None is a setting. journal/flights.md and overload-rules.md say how they
// were chosen.
#pragma once

#include <cstddef>

#include "base/clock.h"
#include "base/memory_ledger.h"

namespace sheaf::tuning {

// Servers

// One that owes a reply for so long, with no sign that it is only busy, is broken.
inline constexpr Duration kSilence = 250ms;
// For so long, one that lacked rows is expected to lack them again.
inline constexpr Duration kLackLasts = 10s;
// A router is expected to until routers have given so many whole replies, since it takes long to find out.
inline constexpr int kRepliesOnTrial = 16;
// A router that lacks a version for less is only fetching it, as all may be at once.
inline constexpr Duration kLongestRouterLag = 750ms;
// Bounds what can pile up behind one that does not read.
inline constexpr size_t kMostAbandoned = 256;
// Readers come back to one that was crowded at random times, since coming together would swamp it.
inline constexpr Duration kMeanTimeSpread = 5s;
// Meanwhile one with so long a queue gets half as many calls. Any less, and old news would steer them all.
inline constexpr Duration kQueueThatHalves = 10ms;
// A node whose host stalls again and again answers probes well in between. So it is passed over while it has
// straggled so much more than another, which one pause cannot do. See
// journal/whole-lanes-on-separate-machines.md.
inline constexpr double kStragglesForgiven = 1.5;
inline constexpr int kStraggleMemory = 32;  // calls
inline constexpr Duration kShortQueue = 500us;
inline constexpr Duration kStragglesHalveIn = 10s;
inline constexpr double kLeastStraggles = 0.01;  // arithmetic on denormal numbers is slow
// Routers that themselves take one part in so many of a call's time are passed by, for ever longer. They
// must first have done so without a break for one to three times the next, so that readers leave a few at a
// time.
inline constexpr int kTimePerRouter = 2;
inline constexpr Duration kSoonestDetour = 300ms;
inline constexpr Duration kShortestDetour = 2s;
inline constexpr Duration kLongestDetour = 30s;

// Links

inline constexpr size_t kRoutersKept = 3;
// Ahead of need, by a reader that routers serve meanwhile.
inline constexpr size_t kDialsAtOnce = 4;
// A server whose machine has taken a dial has so many times as long as greetings have lately taken.
inline constexpr int kGreetingsAwaited = 4;
// Beyond its first few links, a reader spends one part in so many of its time on dialling spares. It saves up
// rests, and owes them, for so long at most. See journal/pacing-dials.md.
inline constexpr size_t kFewLinks = 16;
inline constexpr int kTimePerSpare = 32;
inline constexpr Duration kLongestRest = 4s;
// So many flights through routers earn a link to one more of the shards behind them.
inline constexpr uint32_t kFlightsPerStandby = 4;
// For so long after it has had to go round the routers, it wants those shards' other replicas too.
inline constexpr Duration kDetourLinksWanted = 2s;
// A link is replaced if its packets have not reached the server's machine for so long.
inline constexpr Duration kOpenLinkIsCut = 1s;
inline constexpr Duration kDialIsCut = 5s;
// Or if the server has said nothing for so long. It may be its replies that are lost.
inline constexpr Duration kLongestSilence = 10s;
inline constexpr Duration kUnusedLinkLasts = 60s;
// Of a reader that has lost its own.
inline constexpr size_t kLanesTried = 3;

// Whole lanes

// A reader in an overloaded one looks about so often whether to leave.
inline constexpr Duration kLaneLookInterval = 200ms;
// It then stays in its other lane for at least about the first, and comes home after about the second. Both
// double with each move.
inline constexpr Duration kShortestStay = 1s;
inline constexpr Duration kTimeAway = 30s;
inline constexpr int kMostLaneDoublings = 5;

// Calls

// A call with nowhere to go tries again at this interval, for long enough that a dial can lose a packet.
inline constexpr Duration kRetryInterval = 20ms;
inline constexpr Duration kLongestWaitForAServer = 1500ms;
// Asked for by one flight, and not yet received.
inline constexpr size_t kMostBytesAwaited = size_t{8} << 20;
// Whoever waits for others keeps one part in so many of its time, to hand over what it has.
inline constexpr int kTimePerHandOver = 8;

// Hedges

inline constexpr Duration kSoonestHedge = 2ms;
// Nor before one part in so many of its time, up to a limit: near the peak, needless ones tip it over.
inline constexpr int kTimePerHedge = 8;
inline constexpr Duration kLongestForbearance = 13ms;
inline constexpr int kLateDeviations = 4;
inline constexpr double kHedgesPerCall = 0.03;
inline constexpr double kSpareHedges = 5;

// Doubt

inline constexpr int kTimePerQuestion = 4;
inline constexpr size_t kOpinionsAtOnce = 4;
inline constexpr Duration kLongestDoubt = 5s;

// Boarding

// Servers may hold a call for these shares of its time, and of the gap between a reader's flights.
inline constexpr int kTimePerPatience = 12;
inline constexpr int kGapPerPatience = 6;
// No lookup waits for company for more than one part in so many of its time.
inline constexpr int kTimePerCycle = 5;
// Unless a router would then be sending for over one part in so many of its time. That has a limit too.
inline constexpr int kTimePerSending = 3;
inline constexpr int kLongestCycleInPatiences = 4;
// With so many flights under way, a reader is busy: further lookups wait for company, for the window at most.
inline constexpr size_t kQuietFlights = 2;
inline constexpr Duration kBoardingWindow = 1ms;
inline constexpr size_t kFullFlightBytes = size_t{4} << 20;

// Pacing

// A reader heeds shares once it has lost so much time's lookups, beyond one in so many.
inline constexpr Duration kMostCredit = 150ms;
inline constexpr Duration kMostDebt = 50ms;
inline constexpr int kLookupsPerLoss = 10;
inline constexpr double kLeastShare = 0.03;
// A share that is not heard again doubles in so long, and so many refusals.
inline constexpr Duration kShareDoublesIn = 500ms;
inline constexpr double kRefusalsPerDoubling = 3;
inline constexpr Duration kShareLasts = 3s;
// A lookup is spared if it has so many times as long as those that are late.
inline constexpr int kAmpleTime = 4;
// A window begins once lookups have kept missing for longer than a burst explains, or sooner if each is later
// than the last. No miss counts for more than a step, and so many flights on time undo it.
inline constexpr Duration kLongestBurst = 400ms;
inline constexpr Duration kLongestStep = 100ms;
inline constexpr int kFlightsPerMissUndone = 2;
inline constexpr int kWeightOfGrowth = 6;
// It outlasts its term only while it holds lookups back, and one flight in so many is then prompt.
inline constexpr Duration kTerm = 1500ms;
inline constexpr int kFlightsPerPrompt = 3;
inline constexpr double kWindowCut = 0.8;        // for a slow round that follows another
inline constexpr double kCutAfterMiss = 0.5;     // or for one in which a reply came too late
inline constexpr double kNarrowWindow = 3;       // but only down to this
inline constexpr double kWindowGrowth = 0.2;     // for each flight that is not slow
inline constexpr double kGrowthBelowOne = 0.02;  // Any faster, and a fleet of quiet readers swings.
inline constexpr Duration kWindowLasts = 1s;     // after its last cut
// In flights. A queue that builds up slowly must not pass for the typical latency.
inline constexpr int kFasterMemory = 64;
inline constexpr int kSlowerMemory = 1024;

// Admission

// What a lookup counts for, beyond its rows; and for each ID at least.
inline constexpr size_t kBytesPerLookup = size_t{4} << 10;
inline constexpr size_t kLeastBytesPerId = 48;
inline constexpr size_t kMostBytesInFlight = size_t{12} << 20;
// By then, one that awaits only a silent server no longer counts.
inline constexpr Duration kSoonestStepAside = 10ms;
// At that limit, a lookup may wait for one part in so many of its time.
inline constexpr int kTimePerWait = 3;
inline constexpr MemoryPart kWaitingAnswers{.most_bytes = size_t{1} << 30, .one_in = 4};
// A client sends nothing for so long after a shard has found it over its caller's limit.
inline constexpr Duration kPauseOverLimit = 200ms;

}  // namespace sheaf::tuning
