"""Plants one bug at a time, and reports how many simulation seeds catch it.

Run it from the repository's root, on a clean tree, after `cmake --preset dev`. It edits the sources in
place and restores them.
"""

import subprocess
import sys
from pathlib import Path
from typing import NamedTuple

SEEDS = 1000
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
        "a new leader does not wait for the nodes",
        "src/control/reconcile.cc",
        "if (catalog.stamp.cluster.empty()) return true;",
        "if (catalog.shard_count > 0) return true;",
    ),
    Mutant(
        "nodes do not gossip",
        "src/shard/gossip.cc",
        "if (!catalogs_.Offer(news.catalog)) return;",
        "",
    ),
    Mutant(
        "a rebalance sends laned rows from no lane",
        "src/shard/rebalance_upload.cc",
        "Placement(manifest.plan, table).CopyOn(source.key().shard) == 0U",
        "!table.laned",
    ),
    Mutant(
        "a writer sends wide rows to the lanes of a split plan",
        "src/protocol/shard_sorter.cc",
        "run_->placement.FirstShard(copy) + offset",
        "copy * run_->placement.width() + offset",
    ),
]


def simulate() -> str:
    build = ["cmake", "--build", "--preset", "dev", "-j", JOBS, "--target", "sheaf-sim"]
    subprocess.run(build, check=True, stdout=subprocess.DEVNULL)
    command = ["build/dev/sheaf-sim", "--seeds", str(SEEDS), "--threads", JOBS]
    result = subprocess.run(command, check=False, capture_output=True, text=True)
    if result.returncode < 0:
        return f"stopped by a check: {result.stderr.strip()}"
    failures = [line for line in result.stdout.splitlines() if line.startswith("seed ")]
    return f"{len(failures)} of {SEEDS} seeds" + (f", such as {failures[0]}" if failures else "")


def main() -> None:
    for mutant in MUTANTS:
        path = Path(mutant.path)
        original = path.read_text()
        if mutant.right not in original:
            sys.exit(f"{mutant.path} no longer has: {mutant.right}")
        try:
            path.write_text(original.replace(mutant.right, mutant.wrong, 1))
            print(f"{mutant.name}: {simulate()}", flush=True)
        finally:
            path.write_text(original)


if __name__ == "__main__":
    main()
