"""Plants a bug for each promise of a lookup, and fails unless the partition simulation catches each.

Usage: plant.py BUILD_DIR, after building sheaf-partition-sim there. It changes no source, and no built file.
"""

import shlex
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SOURCES = Path(__file__).resolve().parents[2] / "src"
PROGRAM = "sheaf-partition-sim"
ROUNDS = (1, 8), (9, 300)  # the first seed, and how many

# The file under src/, its right text, and the wrong one.
MUTANTS = {
    "one version: a cache outlives its version": (
        "batch/batch.cc",
        "  SHEAF_CHECK(!cache_ || cache_->version() == version_->identity());",
        "  thread_local auto first = cache_;\n"
        "  if (first && cache_) const_cast<decltype(first)&>(cache_) = first;",
    ),
    "explicit missing: a row with no reply is called missing": (
        "batch/answering.cc",
        "std::fill_n(statuses, piece.count, RowStatus::kUnavailable)",
        "std::fill_n(statuses, piece.count, RowStatus::kMissing)",
    ),
    "never older: the gate lets a late answer through": (
        "client/version_gate.cc",
        "Unhold(place);\n  if (version < oldest_allowed_) return Verdict::kStale;",
        "Unhold(place);",
    ),
    "marked doubt: a cut-off server's word is not marked": (
        "flight/flight.cc",
        "if (word_ != Word::kGiven) batch_->MarkInDoubt",
        "if (word_ == Word::kNone) batch_->MarkInDoubt",
    ),
    "deadline: a flight's timer forgets it": (
        "flight/flight.cc",
        "std::min({act_at_, earliest_deadline_, now + tuning::kSilence})",
        "std::min(act_at_, now + tuning::kSilence)",
    ),
}


def verdict(build: Path, commands: list[str], file: str, right: str, wrong: str) -> str | None:
    """The judge's first complaint. A crash is none. The linker prefers the mutant, which comes first."""
    text = (SOURCES / file).read_text()
    assert text.count(right) == 1, f"{file} has changed"
    with tempfile.TemporaryDirectory() as scratch:
        source, compiled, program = (f"{scratch}/mutant{suffix}" for suffix in (".cc", ".o", ""))
        Path(source).write_text(text.replace(right, wrong))
        words = shlex.split(next(command for command in commands if command.endswith(f"/src/{file}")))
        subprocess.run(
            [*words[: words.index("-MD")], "-O1", "-o", compiled, "-c", source], cwd=build, check=True
        )
        link = commands[-1].replace(f" -o {PROGRAM} ", f" {compiled} -o {program} ")
        subprocess.run(link, shell=True, cwd=build, check=True)
        for first, seeds in ROUNDS:
            flags = [f"--first={first}", f"--seeds={seeds}", "--threads=2"]
            run = subprocess.run([program, *flags], capture_output=True, text=True, check=False)
            if run.returncode != 0:
                failures = [line for line in run.stdout.splitlines() if line.startswith("seed ")]
                return f"{len(failures)} of {seeds} seeds; {failures[0]}" if failures else None
    return None


def main() -> int:
    build = Path(sys.argv[1])
    commands = subprocess.check_output(
        ["ninja", "-t", "commands", PROGRAM], cwd=build, text=True
    ).splitlines()
    with ThreadPoolExecutor(2) as pool:
        verdicts = list(pool.map(lambda mutant: verdict(build, commands, *mutant), MUTANTS.values()))
    for name, found in zip(MUTANTS, verdicts, strict=True):
        print(f"{name}: {found or 'NOT CAUGHT'}")
    return int(None in verdicts)


if __name__ == "__main__":
    sys.exit(main())
