#!/usr/bin/env python3
"""variant.py BUILD OUT JOBS COMPILE_FLAGS LINK_FLAGS: links both programs again, into OUT.

With compile flags, the files of sources.txt are first compiled again with them.
"""

import json
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

build, out = Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve()
jobs, compile_flags, link_flags = sys.argv[3:]
out.mkdir(exist_ok=True)


def run(command: str) -> None:
    subprocess.run(command, shell=True, cwd=build, check=True)


sources = (Path(__file__).parent / "sources.txt").read_text().split() if compile_flags else []
commands = {
    entry["file"]: entry["command"] for entry in json.loads((build / "compile_commands.json").read_text())
}
compiles, objects = [], []
for source in sources:
    # A profile is found by its object's path, so that is the same for every variant.
    objects.append(f"{build}/again-{source.replace('/', '-')}.o")
    command = next(command for file, command in commands.items() if file.endswith(source))
    command = re.sub(r"-Winvalid-pch|-include \S+", "", command)
    compiles.append(re.sub(r"-o \S+", f"-w {compile_flags} -o {objects[-1]}", command))
with ThreadPoolExecutor(int(jobs)) as pool:
    list(pool.map(run, compiles))
    links = []
    for program in ("sheaf", "sheaf-bench"):
        link = subprocess.check_output(
            ["ninja", "-t", "commands", program], cwd=build, text=True
        ).splitlines()[-1]
        again = " ".join(
            o for o in objects if program == "sheaf" or not re.search("-(shard|store|router)-", o)
        )
        links.append(link.replace(f" -o {program} ", f" {again} {link_flags} -o {out / program} "))
    list(pool.map(run, links))
