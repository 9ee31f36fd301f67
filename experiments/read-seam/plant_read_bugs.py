"""Plants one bug at a time in the read path, and fails unless the partition simulation catches each.

Run it from the repository's root, on a clean tree, with a configured build folder and any words that select
bugs by name: plant_read_bugs.py build/dev lease. It edits the sources in place and restores them.
"""

import re
import subprocess
import sys
from pathlib import Path

ROUNDS = 50, 300, 2000  # seeds

# The file under src/, its right text, and the wrong one.
MUTANTS = {
    "a doubted word is taken as given": ("engine/currency.h", "&& reply.IsInDoubt(health)", "&& false"),
    "a snapshot heeds no doubt": (
        "engine/currency.h",
        "Need::kAnyReply : Need::kRetained",
        "Need::kAnyReply : Need::kAnyReply",
    ),
    "a lease outlasts the leader's wait": (
        "engine/lease.h",
        "sent_ + kRouterLease",
        "sent_ + kRouterLease + 500ms",
    ),
    "a lease needs no version": ("engine/lease.h", "state.version >= terms_.version &&", ""),
    "a lease needs no news of a drop": ("engine/lease.h", "state.revision >= terms_.revision &&", ""),
    "a router with no lease vouches": ("engine/currency.cc", "if_retained = !vouches", "if_retained = false"),
    "a router asks only if it is retained": (
        "engine/currency.cc",
        "lookup.if_current && lookup.if_retained",
        "false",
    ),
    "a router does not pass the mark on": ("batch/lookup.cc", "answer.in_doubt() ?", "false ?"),
    "a part on nobody's word is not marked": (
        "engine/pending_batch.cc",
        "word_ != Word::kGiven && answer",
        "word_ == Word::kDoubted && answer",
    ),
    "a cached lookup asks nobody": (
        "engine/pending_batch.cc",
        "need_ == Need::kNothing",
        "need_ == Need::kNothing || calls_.empty()",
    ),
    "a superseded reply passes as usual": (
        "engine/pending_batch.cc",
        " && header.flags == 0 && header.newest_version <= version().number()",
        "",
    ),
    "the healthy path lacks a reply": (
        "engine/pending_batch.cc",
        "calls_answered_ += ended.ok() ? 1 : 0",
        "++calls_answered_",
    ),
    "an earlier opinion counts": ("engine/second_opinions.cc", " || !opinion.question->CountsFor(batch)", ""),
    "any second opinion vouches": ("engine/second_opinions.cc", "== Word::kGiven", "!= Word::kNone"),
    "an opinion's newer version is ignored": (
        "engine/second_opinions.cc",
        "kSuperseded) != 0",
        "kSuperseded) > 1",
    ),
    "no second opinion is sought": (
        "engine/second_opinions.cc",
        "may_ask = now < deadline",
        "may_ask = false",
    ),
    "only routers are asked for one": (
        "engine/path_chooser.cc",
        "if (options_.path == LookupPath::kRouters) return servers",
        "return servers",
    ),
    "survivors are not believed": (
        "engine/inquiry.cc",
        "return batch_.word() != Word::kNone &&",
        "return batch_.word() == Word::kGiven &&",
    ),
    "no way round routers that lack a shard": (
        "engine/steering.cc",
        "if (detour_) detour_->OnRoutersLack",
        "if (false) detour_->OnRoutersLack",
    ),
    "the first part is believed": ("calls/hedged_caller.cc", "now >= believes_parts_until_", "false"),
    "a cut-off connection is kept": ("calls/hedged_caller.cc", "transport_.LosesPackets(id)", "false"),
    "the warm version ignores the floor": ("batch/routes.cc", "warm.number >= min_version && ", ""),
    "a stale answer is handed over": ("client/version_gate.cc", "version < oldest_allowed_", "false"),
}


def catch(build: Path) -> str | None:
    make = ["cmake", "--build", str(build), "--parallel", "8", "--target", "sheaf-partition-sim"]
    subprocess.run(make, check=True, capture_output=True)
    for seeds in ROUNDS:
        command = [str(build / "sheaf-partition-sim"), "--seeds", str(seeds), "--threads", "4"]
        run = subprocess.run(command, check=False, capture_output=True, text=True)
        if run.returncode < 0:
            return f"a seed is stopped by a check: {run.stderr.strip()}"
        if failures := re.findall(r"^seed \d+: ([^:\n]*)", run.stdout, re.MULTILINE):
            return f"{len(failures)} of {seeds} seeds: {failures[0]}"
    return None


def main() -> int:
    build, words = Path(sys.argv[1]), sys.argv[2:]
    missed = 0
    for name, (file, right, wrong) in MUTANTS.items():
        if words and not any(word in name for word in words):
            continue
        path = Path("src", file)
        original = path.read_text()
        if right not in original:
            sys.exit(f"{path} no longer has: {right}")
        try:
            path.write_text(original.replace(right, wrong, 1))
            finding = catch(build)
        finally:
            path.write_text(original)
        print(f"{name}: {finding or 'MISSED'}", flush=True)
        missed += not finding
    if not words and (finding := catch(build)):
        sys.exit(f"No catch counts, since this fails with no bug planted: {finding}")
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
