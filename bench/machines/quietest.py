"""Prints the share of this machine's time that its host withholds, so that the worst can be left out.

Run it on every machine at once. Each gets the same load, whatever its role: every core works and sleeps in
turns of a millisecond.
"""

import os
import time
from multiprocessing import Pool

from bench.machines.meters import read_machine_meters

LENGTH_S = 10
TURN_S = 0.001


def work_and_sleep(until: float) -> None:
    while (now := time.monotonic()) < until:
        while time.monotonic() < now + TURN_S:
            pass
        time.sleep(TURN_S)


def main() -> None:
    cores = len(os.sched_getaffinity(0))
    before = read_machine_meters()
    with Pool(cores) as pool:
        pool.map(work_and_sleep, [time.monotonic() + LENGTH_S] * cores)
    after = read_machine_meters()
    print(round((after["stolen_s"] - before["stolen_s"]) / (after["all_s"] - before["all_s"]), 4))


if __name__ == "__main__":
    main()
