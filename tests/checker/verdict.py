"""What a check of a record found."""

from collections import Counter, defaultdict

import numpy as np
from numpy.typing import NDArray

from tests.checker.record import ReaderRecord

RULES = {
    "exact": "Promise 1: every row is the named version's",
    "missing": "Promise 2: missing is explicit",
    "durable": "Promise 3: a published version stays servable",
    "never-older": "Promise 4: a client never goes back",
    "explicit": "Promise 5: never silently wrong",
    "available": "No owed lookup fails or lacks a row, even once",
    "punctual": "Every lookup ends near its deadline at the latest",
    "truthful": "Publishers and operators are told the truth",
    "numbered": "Numbers rise, and none is used twice",
    "foreign": "Nothing of another cluster is served, counted or deleted",
    "writable": "Publishing stops only for nodes that are away, and `sheaf recover` names them",
    "way-out": "A rollback and a drop work with every disk full",
    "apart": "A client reads one model, and a held version only by its number",
    "fresh": "After a publish, a drop or a discard returns, a lookup heeds it, fails, or is marked",
    "confident": "No answer is marked while all is well",
    "operates": "Live operations succeed",
    "heals": "The cluster heals",
    "alive": "No process dies by itself",
}
EXAMPLES = 5


class Verdict:
    def __init__(self) -> None:
        self.broken: Counter[str] = Counter()
        self.examples: dict[str, list[str]] = defaultdict(list)
        self.figures: Counter[str] = Counter()  # how much was exercised

    def violation(self, rule: str, text: str, count: int = 1) -> None:
        assert rule in RULES
        self.broken[rule] += count
        self.examples[rule].append(text)

    def forbid(self, rule: str, reader: ReaderRecord, wrong: NDArray[np.bool_], text: str) -> None:
        if count := int(wrong.sum()):
            self.violation(rule, f"{text} ({count}), first {reader.describe(reader.reads[wrong][0])}", count)

    def report(self, examples: int = EXAMPLES) -> str:
        lines = [f"{count:>13,}  {name}" for name, count in sorted(self.figures.items())]
        for rule, title in RULES.items():
            lines.append(f"{f'BROKEN {self.broken[rule]:,}' if self.broken[rule] else 'ok':>13}  {title}")
            lines += [f"{'':15}- {text}" for text in self.examples[rule][:examples]]
        return "\n".join(lines)
