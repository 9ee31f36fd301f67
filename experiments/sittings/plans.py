"""What each sitting ran, in order. A plan ends early when its minutes are over.

Put the older checkout in ../start, run build.sh, and repeat this until it prints nothing:
/tmp/v/bin/python -m experiments.sittings.plans PLAN MINUTES
"""

import sys

from experiments.sittings.sitting import Sitting, sit


def everyone(s: Sitting, guess: float) -> None:
    for system in ("new", "old", "valkey"):
        s.search(system, guess * (1.4 if s.zen5 else 1))


def first(s: Sitting) -> None:
    s.generate("gusty", "gusty --seed 9001")
    everyone(s, 4000)
    s.generate("busy", "kestrel --seed 9002")
    for system in ("new", "old"):
        s.search(system, 20000, quiet=False)
    s.generate("tiny", "kestrel --seed 9003 --scale 0.25", ids_a_table=1)
    for system in ("new", "old"):
        s.search(system, 200000, label="-busy", quiet=False)
    for system in ("new", "old"):
        s.search(system, 40000, "--rankers 200", quiet=False)
    for name, guess in ("storm", 7000), ("flat", 7500), ("heavy", 3500):
        s.generate(name, f"{name} --seed 9004")
        everyone(s, guess)


def climbs(s: Sitting, guess: float, flags: str = "", systems: str = "new old valkey") -> None:
    """All begin at two thirds of the guess, with a ranker for each 100 requests/s of it."""
    guess *= 1.5 if s.zen5 else 1
    for system in systems.split():
        s.climb(system, guess * 0.67, f"--rankers {round(guess / 100)} {flags}")


def second(s: Sitting) -> None:
    for system in ("new", "old"):
        s.interfaces(system, "40 4000")
    for name, guess in ("storm", 7000), ("flat", 8000), ("heavy", 4000):
        s.generate(name, f"{name} --seed 9004 --scale 0.25")
        climbs(s, guess)
    for seed, guess in (9101, 3000), (9102, 4000), (9103, 3000), (9104, 8000), (9105, 3500):
        s.generate(f"varied-{seed}", f"varied --seed {seed} --scale 0.25")
        climbs(s, guess)


SPLITS = {
    "new": "--client-cores 8 --router-cores 2",
    "before": "--client-cores 9 --router-cores 2",
    "old": "--client-cores 9 --router-cores 2",
    "valkey": "--client-cores 5",
}


def staircase(s: Sitting, rounds: int) -> dict[str, float]:
    """Full runs whose rate rises after a pass and falls after a failure. Returns the highest passes."""
    speed = 1.5 if s.zen5 else 1
    rates = {"new": 11000 * speed, "old": 7000 * speed, "before": 9500 * speed}
    steps = {"new": 500 * speed, "old": 1000 * speed, "before": 500 * speed}
    last: dict[str, bool] = {}
    best = dict.fromkeys(SPLITS, 0.0)
    for turn in range(rounds):
        s.generate("kestrel", f"kestrel --seed {9201 + turn}")
        for system, rate in rates.items():
            if system == "before" and turn == rounds - 1:
                continue
            report = s.full(system, rate, SPLITS[system])
            if report.get("void"):
                continue
            passed = report["passed"]
            if last.setdefault(system, passed) != passed:
                steps[system] = 500 * speed
            rates[system] += steps[system] if passed else -steps[system]
            best[system] = max(best[system], rate * passed)
        if turn % 2 == 0:
            rate = s.climb("valkey", 6300 * speed, f"--rankers {round(80 * speed)} {SPLITS['valkey']}")
            best["valkey"] = max(best["valkey"], rate)
    return {system: rate or rates.get(system, 7000) for system, rate in best.items()}


def headline(s: Sitting) -> None:
    best = staircase(s, 5)
    s.full("new", best["new"], SPLITS["new"] + " --breakdown", "-breakdown")
    s.full("new", best["new"] / 2, SPLITS["new"], "-half")
    s.name = "curve"
    del best["before"]
    for system, peak in best.items():
        shares = [0.2, 0.5, 0.7, 0.85, 1, 1.15, 1.3, 1.5, 2, 3, 4][: 9 if system == "valkey" else None]
        rates = ",".join(f"{peak * share:.0f}" for share in shares)
        s.run(system, f"--rates {rates} --rankers {round(peak / 100)} {SPLITS[system]}")
    s.generate("kestrel", "kestrel --seed 9207", by="base")
    s.search("base", 3000 * (1.5 if s.zen5 else 1))


FEW = "--client-cores 10 --router-cores 0 --no-pin --shards 2 --node-threads 4"


def sides(s: Sitting) -> None:
    speed = 1.5 if s.zen5 else 1

    def each(rankers: int, flags: str = "", **first: float) -> None:
        for system, rate in first.items():
            own = SPLITS["valkey"] if system == "valkey" and flags else flags
            s.climb(system, rate * speed, f"--rankers {round(rankers * speed)} {own}")

    s.generate("varied-9104", "varied --seed 9104 --scale 0.25")
    each(80, new=6500, old=4000, valkey=7000)
    s.generate("varied-9105", "varied --seed 9105 --scale 0.25")
    each(30, new=1900, old=1200, valkey=2700)
    s.generate("256B", "kestrel --seed 9005 --dim 128 --scale 0.25")
    each(50, "--client-cores 10 --router-cores 2", new=4500, old=3000, valkey=3500)
    s.generate("plain", "kestrel --seed 9006 --scale 0.25")
    each(130, "--insecure --client-cores 10 --router-cores 2", new=11500, old=10500)
    s.name = "2x3"
    each(180, FEW, new=15500)
    each(80, "-", valkey=6800)
    s.name = "180x3"
    each(55, "--shards 180 --client-cores 8 --router-cores 2", new=4800, old=3000)
    s.name = "busy"
    for system in ("new", "old"):
        s.climb(system, 12500 * speed, "--client-cores 8 --router-cores 2")
    s.generate("heavy-2x3", "heavy --seed 9007 --scale 0.25")
    each(70, FEW, new=6000)
    each(45, "-", valkey=4000)
    s.generate("tiny", "kestrel --seed 9003 --scale 0.25", ids_a_table=1)
    each(200, "--client-cores 10 --router-cores 8", new=60000, old=45000)
    s.generate("varied-9103", "varied --seed 9103 --scale 0.25")
    each(30, valkey=2200, new=1700, old=900)
    s.generate("storm", "storm --seed 9008 --scale 0.25")
    each(70, "--client-cores 5 --router-cores 10", new=5000, valkey=7000)


if __name__ == "__main__":
    sit(globals()[sys.argv[1]], float(sys.argv[2]))
