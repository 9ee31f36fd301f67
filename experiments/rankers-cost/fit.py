#!/usr/bin/env python3
"""Fits each switch's effect on a client's CPU, with the client and the moment held fixed: fit.py LOG"""

import os
import sys
from pathlib import Path

import numpy as np

names = os.environ["SHEAF_V"].split()
lines = Path(sys.argv[1]).read_text().split("XPRUN")[-1].splitlines()
rows = np.array([line.split()[1:] for line in lines if line.startswith("XP ")], dtype=np.int64)
kept = (rows[:, 0] > 0) & (rows[:, 0] < rows[:, 0].max() - 2) & (rows[:, 3] > 5) & (rows[:, 4] > 0)
turn, client, switches, lookups, ns = rows[kept].T
columns = [switches >> bit & 1 for bit in range(len(names))] + [np.log(lookups)]
columns += [of == each for of in (turn, client) for each in np.unique(of)]
x, y = np.array(columns, dtype=float).T, np.log(ns / lookups)
effects = np.linalg.lstsq(x.T @ x, x.T @ y, rcond=1e-10)[0]
level = ns.sum() / lookups.sum() / 1e3
print(f"{level:.0f} us a lookup; standard error {2 * level * np.std(y - x @ effects) / len(y) ** 0.5:.1f}")
print(*(f"{name} {level * effect:+.1f};" for name, effect in zip(names, effects, strict=False)))
