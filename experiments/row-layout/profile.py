"""Runs a command under perf, and prints what shard nodes' serving threads spend on each request.

profile.py RATE SECONDS COMMAND...: the command is a `sheaf-bench run` of that rate, at least 3 s longer.
"""

import collections
import re
import subprocess
import sys
import time

PARTS = {
    "gather": r"WithAvx|Baseline<|Crc32c|Gatherer",
    "lookups": r"ReadPath|MissCheck|ModelIndex|CopyDirectory|LocalStore|NumberSet|Placement|memchr|ShardCall",
    "dispatch": r"Server::|Loan|Responder|::Serve|Governor|malloc|free|operator (new|del)|Bytes::|Buffer::",
}

rate, seconds = int(sys.argv[1]), int(sys.argv[2])
with subprocess.Popen(sys.argv[3:], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as run:
    lines = []
    for line in run.stdout or ():
        lines.append(line)
        if "offering" in line:
            time.sleep(1)
            record = ["perf", "record", "-q", "-a", "-F", "2000", "-o", "perf.data", "sleep", str(seconds)]
            subprocess.run(record, check=False)
print("".join(line for line in lines if "on time;" in line or "CPU a" in line) or "".join(lines[-8:]), end="")
spent: dict[str, float] = collections.defaultdict(float)
for line in subprocess.getoutput("perf script -i perf.data -F comm,ip,sym,dso").splitlines():
    if line.split()[:1] == ["serve"]:
        named = (name for name, pattern in PARTS.items() if re.search(pattern, line))
        spent["kernel" if "kernel" in line else next(named, "other")] += 500 / rate / seconds
print(", ".join(f"{name} {us:.1f}" for name, us in sorted(spent.items())), "us")
