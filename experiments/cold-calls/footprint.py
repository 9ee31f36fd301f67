#!/usr/bin/env python3
"""footprint.py PROGRAM tls|plain: the pages and cache lines that one call touches in a node's user space.

It uses Valgrind, which has no AVX-512, so the cipher is OpenSSL's own.
"""

import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

CALLS = 4
program, security = sys.argv[1:]
with tempfile.TemporaryDirectory() as folder:
    subprocess.run([program, "certify", folder], check=True)
    keys = folder if security == "tls" else "plain"
    log, counts = Path(folder, "log"), Path(folder, "counts")
    counts.write_bytes(bytes(16))
    valgrind = ["valgrind", "--tool=lackey", "--trace-mem=yes", f"--log-file={log}"]
    pipe = subprocess.PIPE
    with subprocess.Popen(
        [*valgrind, program, "node", keys, "64"], stdin=pipe, stdout=pipe, text=True
    ) as node:
        assert node.stdout
        command = [
            program,
            "ranker",
            keys,
            "64",
            "365",
            "1000000",
            str(counts),
            node.stdout.readline().strip(),
        ]
        with subprocess.Popen(command, stdin=pipe, stdout=pipe):
            ends = []
            for call in range(CALLS):
                while counts.read_bytes()[0] <= call:
                    time.sleep(0.01)
                time.sleep(0.1)
                ends.append(log.stat().st_size)
            maps = [line.split() for line in Path(f"/proc/{node.pid}/maps").read_text().splitlines()]
    with log.open() as trace:
        trace.seek(ends[-2])
        accesses = [line for line in trace.read(ends[-1] - ends[-2]).splitlines()[1:-1] if line[0] in "I "]

bounds = [[int(end, 16) for end in each[0].split("-")] for each in maps]
regions = {range(*ends): f"{Path(each[-1]).name} {each[1]}" for ends, each in zip(bounds, maps, strict=True)}
touched = defaultdict(set)
for line in {int(access[3:].split(",")[0], 16) >> 6 for access in accesses}:
    touched[next(name for region, name in regions.items() if line << 6 in region)].add(line)
print(sum(access[0] == "I" for access in accesses), "instructions")
for name, lines in sorted(touched.items()):
    print(f"{name}: {len({line >> 6 for line in lines})} pages, {len(lines)} lines")
