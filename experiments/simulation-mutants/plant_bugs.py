"""Plants one bug at a time, and fails unless simulation seeds catch each, or else a scripted scenario.

Run it from the repository's root, on a clean tree, with a configured build folder and any words that
select bugs by name: plant_bugs.py build/release witness. It edits the sources in place and restores them.
"""

import itertools
import re
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple

FIRST_SEEDS = 1, 1_000_000, 2_000_000, 3_000_000, 4_000_000, 5_000_000, 11_000_000
ROUNDS = 0, 5, 20, 60, 120, 200  # how many seeds from each have been run, when it looks for a failure
SCENARIOS = "tests/sim/sim_test", "src/control/control_test"
JOBS = "6"


class Mutant(NamedTuple):
    name: str
    path: str
    right: str
    wrong: str


MUTANTS = [
    Mutant(
        "a seal replaces a table that it should patch",
        "src/shard/duty.cc",
        "? TableAction::kPatch :",
        "? TableAction::kReplace :",
    ),
    Mutant(
        "a seal goes ahead without an upload that it missed",
        "src/shard/draft_intake.cc",
        "finished_uploads.end()) return std::nullopt;",
        "finished_uploads.end()) continue;",
    ),
    Mutant(
        "a node answers from shard 0, whichever is asked",
        "src/shard/read_path.cc",
        "store->Find({asked.version, asked.shard})",
        "store->Find({asked.version, 0})",
    ),
    Mutant(
        "a segment is not synced",
        "src/store/draft.cc",
        "Status synced = segment_->Sync();",
        "Status synced;",
    ),
    Mutant(
        "a node reports a catalog as stored before it is",
        "src/shard/controller_link.cc",
        ".stored = catalogs_.stored().stamp",
        ".stored = catalogs_.known().stamp",
    ),
    Mutant(
        "a node reports a copy that it is still making",
        "src/shard/copy_keeper.cc",
        "report.state = CopyState::kLacking;",
        "report.state = CopyState::kHeld;",
    ),
    Mutant(
        "a node deletes what the catalog does not list",
        "src/protocol/catalog.cc",
        "if (catalog.discarded.Contains(SerialOf(identity))) return true;",
        "if (catalog.drafts.empty()) return true;",
    ),
    Mutant(
        "nodes do not gossip",
        "src/shard/gossip.cc",
        "if (!catalogs_.Offer(news.catalog)) return;",
        "",
    ),
    Mutant(
        "a rebalance sends laned rows from no lane",
        "src/shard/rebalance_splitter.cc",
        "Placement(manifest.plan, manifest.tables[*listed]).CopyOn(source_->key().shard) != 0U",
        "manifest.tables[*listed].laned",
    ),
    Mutant(
        "a writer sends wide rows to the lanes of a split plan",
        "src/protocol/shard_sorter.cc",
        "run_->placement.FirstShard(copy) + offset",
        "copy * run_->placement.width() + offset",
    ),
    Mutant(
        "a leader takes no new ballot on meeting a higher one",
        "src/control/proof.cc",
        "if (HighestBallot(heartbeat) > term_.ballot)",
        "if (HighestBallot(heartbeat).epoch + 1 == 0)",
    ),
    Mutant(
        "a leader ignores the epoch in etcd",
        "src/control/proof.cc",
        "StartOver(std::max(found.epoch, newest_",
        "StartOver(std::max(0UL, newest_",
    ),
    Mutant(
        "a witness stores under a lower ballot than it promised",
        "src/protocol/node_messages.cc",
        " || stamp.ballot() < promised",
        "",
    ),
    Mutant(
        "a witness reports its record before it is synced",
        "src/shard/witness.cc",
        "{synced_.state, taken_.state,",
        "{taken_.state, taken_.state,",
    ),
    Mutant(
        "a late save overwrites a newer one",
        "src/protocol/node_messages.cc",
        " || !IsNewer(stamp, stored)",
        "",
    ),
    Mutant(
        "a wiped disk keeps its identity",
        "src/shard/witness.cc",
        "Uid::New(context_.random)",
        "Uid{1, Checksum(context_.name())}",
    ),
    Mutant(
        "a leader needs no proof",
        "src/control/proof.cc",
        "bool Proof::HasPromised(const WitnessId& witness) const {",
        "bool Proof::HasPromised(const WitnessId& witness) const { if (newest_) return true;",
    ),
    Mutant(
        "one witness is a majority",
        "src/control/witnesses.cc",
        "2 * std::ranges::count_if(group, passes) > std::ssize(group)",
        "std::ranges::any_of(group, passes)",
    ),
    Mutant(
        "only all witnesses are a majority",
        "src/control/witnesses.cc",
        "2 * std::ranges::count_if(group, passes) > std::ssize(group)",
        "std::ranges::all_of(group, passes)",
    ),
    Mutant(
        "proof does not wait for a newer catalog that a node reports",
        "src/control/proof.cc",
        "IsAheadInForce(report->known) || IsAhead(report->witness.synced.stored)",
        "false",
    ),
    Mutant(
        "catalogs are ordered by sequence alone",
        "src/protocol/lineage.cc",
        "versions, stamp.ballot(), stamp.revision.sequence",
        "versions, stamp.revision.sequence",
    ),
    Mutant(
        "a save goes to etcd before its witnesses",
        "src/control/proof.cc",
        "pending_ && HasMajority(*pending_,",
        "pending_ || HasMajority(Catalog{.witnesses = {{}}},",
    ),
    Mutant(
        "a witnessed catalog is taken to be in force",
        "src/control/proof.cc",
        "std::pair(&heartbeat.witnessed, false)",
        "std::pair(&heartbeat.witnessed, true)",
    ),
    Mutant(
        "witnesses change in one save",
        "src/control/witnesses.cc",
        "catalog.incoming = std::move(chosen);",
        "catalog.witnesses = std::move(chosen);",
    ),
    Mutant(
        "only the old witnesses count during a change",
        "src/control/witnesses.cc",
        " && IsMajority(catalog.incoming, passes)",
        "",
    ),
    Mutant(
        "only the new witnesses count during a change",
        "src/control/witnesses.cc",
        "return IsMajority(catalog.witnesses, passes) &&",
        "return (!catalog.incoming.empty() || IsMajority(catalog.witnesses, passes)) &&",
    ),
    Mutant(
        "a number is taken and published in one save",
        "src/control/publication.cc",
        "  draft.proposed_in = catalog.stamp.revision.epoch;",
        "  Publish(draft);",
    ),
    Mutant(
        "a node takes a catalog of another history",
        "src/protocol/catalog.cc",
        " || catalog.Follows(held)) return false;",
        " || held.term != 0) return false;",
    ),
    Mutant(
        "a repair note makes a newer catalog",
        "src/control/proof.cc",
        "noted.stamp.noted = {term_.ballot.epoch, noted_sequence_};",
        "noted.stamp.revision = {term_.ballot.epoch, noted_sequence_};",
    ),
    Mutant(
        "an accepted loss keeps the open drafts",
        "src/control/proof.cc",
        "while (!catalog.drafts.empty()) AbortDraft(",
        "while (doubt.ok()) AbortDraft(",
    ),
    Mutant(
        "an accepted loss skips no numbers",
        "src/control/proof.cc",
        "MayHaveBeenRestored() ? SkipPastRestoredClocks(term_, catalog) : SkipToFreshNumber(term_, catalog);",
        "",
    ),
    Mutant(
        "a node uses another cluster's disk",
        "src/shard/catalog_keeper.h",
        "return IsForeign(*known_);",
        "return false;",
    ),
    Mutant(
        "gate: a released copy goes unasked",
        "src/shard/deletion_gate.cc",
        "CountConfirmed(replicas, key) == replicas.size();",
        "!replicas.empty();",
    ),
    Mutant(
        "gate: a retired copy goes unasked",
        "src/shard/deletion_gate.cc",
        "|| HasSuccessor(key);",
        "|| key.shard < 1000;",
    ),
    Mutant(
        "command: a late copy is done",
        "src/control/commands.cc",
        "*ticket.after >= catalog.command_count",
        "!subject.empty()",
    ),
    Mutant(
        "command: a repeat is done again",
        "src/control/commands.cc",
        "return !ticket.attempt.empty() &&",
        "return ticket.attempt.empty() &&",
    ),
    Mutant(
        "command: one that may yet be saved is refused",
        "src/control/waiting_calls.h",
        "is_command ? Code::kUnavailable :",
        "is_command ? Code::kConflict :",
    ),
    Mutant(
        "command: a refused drop removes versions",
        "src/control/models.cc",
        "if (!request.force) SHEAF_TRY(CheckUnread(term, name, age));",
        "if (!request.force) {\n Remove(catalog, {}, is_its);\n SHEAF_TRY(CheckUnread(term, name, age));\n}",
    ),
    Mutant(
        "key: a drop forgets them",
        "src/control/retry_keys.cc",
        "key.model_dropped = true;",
        "key.key_hash = 0;",
    ),
    Mutant(
        "base: any number will do",
        "src/control/admission.cc",
        "if (base == 0 || ServedNumbers",
        "if (base <= current || ServedNumbers",
    ),
    Mutant(
        "base: a change since is overwritten",
        "src/control/candidate.cc",
        "last > draft.began_at) {",
        "last == 0) {",
    ),
    Mutant(
        "metadata: a rollback keeps a later version's",
        "src/control/admission.cc",
        "draft.sets_meta = true;",
        "",
    ),
    Mutant(
        "part: a late finish replaces a later one",
        "src/control/input_rules.cc",
        "request.part.opened < standing.opened",
        "false",
    ),
    Mutant(
        "old disk: an erased etcd needs only a majority",
        "src/control/proof.cc",
        "!NeedsEveryWitness() ||",
        "true ||",
    ),
    Mutant(
        "restores: a cold start moves no number",
        "src/control/proof.cc",
        "else if (IsColdStart())",
        "else if (false)",
    ),
    Mutant(
        "reads: a failed one is taken for damage",
        "src/store/env.h",
        "return !failure.ok() && !IsLost(failure)",
        "return failure.ok() && IsLost(failure)",
    ),
    Mutant(
        "memory: a fetch builds on nothing",
        "src/shard/copy_keeper.cc",
        "return !held_.contains({version, key.shard}); });",
        "return !version.empty(); });",
    ),
    Mutant(
        "memory: a load shares no rows",
        "src/store/loader.cc",
        "if (chain.empty() || other.front()",
        "if (!other.empty() || other.front()",
    ),
    Mutant(
        "a table that has lacked some erased IDs is taken to lack them all",
        "src/control/erasure_rules.cc",
        "MarkOf(filter.erased)) == MarkOf(filter.erased);",
        "MarkOf(filter.erased)) != 0;",
    ),
    Mutant(
        "a diff that an erasure has overtaken is sealed on the current version",
        "src/control/erasure_rules.cc",
        "RecordOf(*source, name).digest != table.digest;",
        "false;",
    ),
    Mutant(
        "an open draft with its own erased IDs misses those that are erased meanwhile",
        "src/control/erasure_rules.cc",
        "if (list) Follow(before, after, *list);",
        "",
    ),
]


def run(*command: str | Path) -> subprocess.CompletedProcess[str]:
    return subprocess.run(command, check=False, capture_output=True, text=True)


def make(build: Path, target: str) -> None:
    built = run("cmake", "--build", build, "-j", JOBS, "--target", target)
    if built.returncode != 0:
        sys.exit(built.stdout)


def failing_seeds(build: Path) -> str | None:
    make(build, "sheaf-sim")
    for begin, end in itertools.pairwise(ROUNDS):
        failures: list[str] = []
        for first in FIRST_SEEDS:
            options = "--first", str(first + begin), "--seeds", str(end - begin), "--threads", JOBS
            seeds = run(build / "sheaf-sim", *options)
            if seeds.returncode < 0:
                return f"a seed is stopped by a check: {seeds.stderr.strip()}"
            failures += re.findall(r"^seed .*", seeds.stdout, re.MULTILINE)
        if failures:
            return f"{len(failures)} of {end * len(FIRST_SEEDS)} seeds, such as {failures[0]}"
    return None


def failing_scenario(build: Path) -> str | None:
    for program in SCENARIOS:
        make(build, Path(program).name)
        tests = run(build / program, "--gtest_filter=-Simulation.*", "--gtest_fail_fast")
        if tests.returncode != 0:
            before_failure = tests.stdout.split("[  FAILED  ]")[0]
            return "no seed, but " + str(re.findall(r"\[ RUN +\] (\S+)", before_failure)[-1])
    return None


def catch(build: Path) -> str | None:
    return failing_seeds(build) or failing_scenario(build)


def main() -> int:
    build, words = Path(sys.argv[1]), sys.argv[2:]
    chosen = [mutant for mutant in MUTANTS if not words or any(word in mutant.name for word in words)]
    for mutant in chosen:
        if mutant.right not in Path(mutant.path).read_text():
            sys.exit(f"{mutant.path} no longer has: {mutant.right}")
    missed = 0
    for mutant in chosen:
        path = Path(mutant.path)
        original = path.read_text()
        try:
            path.write_text(original.replace(mutant.right, mutant.wrong, 1))
            finding = catch(build)
        finally:
            path.write_text(original)
        print(f"{mutant.name}: {finding or 'MISSED'}", flush=True)
        missed += not finding
    if not words and (finding := catch(build)):
        sys.exit(f"No catch counts, since this fails with no bug planted: {finding}")
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
