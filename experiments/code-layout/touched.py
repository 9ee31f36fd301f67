#!/usr/bin/env python3
"""touched.py TIMES FILE...: the code that ran at least TIMES times in Callgrind's files, by library."""

import re
import sys
from collections import Counter, defaultdict
from pathlib import Path

times = int(sys.argv[1])
runs: Counter[tuple[str, str, int]] = Counter()
for path in sys.argv[2:]:
    library = function = ""
    is_call = False
    for line in Path(path).read_text().splitlines():
        if line.startswith("ob="):
            library = Path(line[3:]).name
        elif line.startswith("fn="):
            function = re.sub(r"'\d+$", "", line[3:])
        elif line.startswith("0x") and not is_call:
            place, cost = line.split()
            runs[library, function, int(place, 16)] += int(cost)
        is_call = line.startswith("calls=")

# A loop in a function that is seldom called does not count.
entries = {place[:2]: runs[place] for place in sorted(runs, reverse=True)}
hot: dict[str, list[tuple[str, int]]] = defaultdict(list)
for (library, function, address), count in runs.items():
    if min(count, entries[library, function]) >= times:
        hot[library].append((function, address))
for library, places in sorted(hot.items()):
    pages, lines = ({address >> shift for _, address in places} for shift in (12, 6))
    functions = {function for function, _ in places}
    print(f"{library}: {len(pages)} pages, {len(lines)} lines, {len(functions)} functions", file=sys.stderr)
    if library.startswith("sheaf"):
        print(*sorted(functions), sep="\n")
