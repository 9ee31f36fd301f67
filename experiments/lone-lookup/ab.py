#!/usr/bin/env python3
"""Variants take turns inside one run.  ab.py OUT RATE SECONDS [--perf] [--full] [--slice S] a=1,b=2 ... [-- bench flags]"""
import argparse, fcntl, json, mmap, os, random, re, statistics as st, struct, subprocess, sys, time
argv, extra = sys.argv[1:], []
if "--" in argv: argv, extra = argv[:argv.index("--")], argv[argv.index("--") + 1:]
p = argparse.ArgumentParser()
p.add_argument("out"); p.add_argument("rate", type=int); p.add_argument("seconds", type=float); p.add_argument("variants", nargs="*")
p.add_argument("--slice", type=float, default=0.03); p.add_argument("--perf", action="store_true"); p.add_argument("--full", action="store_true"); p.add_argument("--tls", action="store_true")
p.add_argument("--all", default=""); p.add_argument("--workload", required=True); p.add_argument("--bin", default="build/release")
a = p.parse_intermixed_args(argv)
here = os.path.dirname(os.path.abspath(__file__)); out = f"{here}/runs/{a.out}"; work = f"{here}/work"
os.makedirs(work, exist_ok=True); os.makedirs(f"{here}/runs", exist_ok=True)
variants = {v: {w.split("=")[0]: int(w.split("=")[1]) for w in (a.all + "," + v).split(",") if "=" in w} for v in a.variants or ["base"]}
keys = sorted(set().union(*variants.values())); names = list(variants)
fd = os.memfd_create("x"); os.ftruncate(fd, 4096 + 16 * 2048); shared = mmap.mmap(fd, 0)
def use(name):
    for i, k in enumerate(keys): shared[i * 32:i * 32 + 32] = struct.pack("28si", k.encode(), variants[name].get(k, -1))
use(names[0])
if "--rankers" not in extra and "--threads" not in extra: extra += ["--rankers", str(a.rate // 100)]
if "--client-cores" not in extra: extra += ["--client-cores", "10", "--router-cores", "2"]
if not a.tls: extra += ["--insecure"]
extra += ["--rate" if a.full else "--rates", str(a.rate), "--duration", str(a.seconds)]
began = time.time()
bench = subprocess.Popen([f"{a.bin}/sheaf-bench", "run", a.workload, "--json", "--work-dir", work, "--timeline", out + ".tl", *extra], text=True, errors="replace",
    env={**os.environ, "SHEAF_X": f"/proc/{os.getpid()}/fd/{fd}", "PATH": os.environ["PATH"] + ":/usr/sbin"}, stdout=open(out + ".json", "w"), stderr=subprocess.PIPE)
fcntl.fcntl(bench.stderr, fcntl.F_SETPIPE_SZ, 1 << 20)
log = open(out + ".log", "w"); rows = {n: [] for n in names}; report = open(f"{here}/results.txt", "a")
def say(*w): print(*w); print(*w, file=report)
def quantile(h, q):
    left = q * sum(h)
    for i, n in enumerate(h):
        if n and left <= n: return (i + left / n) * 0.05
        left -= n
    return 0
for line in bench.stderr:
    log.write(f"{time.time() - began:5.1f} {line}")
    if not re.search(r"offering \d+ requests", line): continue
    end = time.time() + a.seconds + 0.5
    roles = {"client": [bench.pid], "router": [], "shard": []}
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try: words = open(f"/proc/{pid}/cmdline").read().split("\0")
        except OSError: continue
        if len(words) > 1 and words[1] in roles and any(work in w for w in words): roles[words[1]].append(int(pid))
    def cpu(pid):
        try: return time.clock_gettime_ns((~pid << 3) | 2) / 1e3
        except OSError: return 0
    def read(): return [*struct.unpack_from("4096Q", shared, 4096)] + [sum(map(cpu, pids)) for pids in roles.values()]
    time.sleep(2)
    if a.perf: subprocess.run(["perf", "record", "-q", "-N", "-B", "-e", "cpu-clock", "-F", "1499", "-g", "--kernel-callchains", "-C", "0-23", "-o", out + ".perf", "sleep", "2"])
    while time.time() + len(names) * (a.slice + 0.02) < end:
        for name in random.sample(names, len(names)):
            use(name); time.sleep(0.01); before = read(); time.sleep(a.slice)
            rows[name].append([y - x for x, y in zip(before, read())])
    use(names[0])
bench.wait()
say(f"== {time.strftime('%H:%M')} {a.out}: {os.path.basename(a.workload)} {a.all} {' '.join(extra)} ({time.time() - began:.0f} s), {len(rows[names[0]])} rounds")
cost = lambda r: [c / max(1, sum(r[:256])) for c in (*r[4096:], sum(r[4096:]))]
if rows[names[0]] and sum(rows[names[0]][0][:256]):
  say(f"{'medians':32} ranker router shard  all | paired: ranker, shard, all (s.e.) | p50 p99 | missed % | other p50/p99")
  for name, rs in rows.items():
    gaps = [cost(r)[3] - cost(b)[3] for r, b in zip(rs, rows[names[0]])]; lo, mid, hi = st.quantiles(gaps * 2, n=4)
    own = st.median(cost(r)[0] - cost(b)[0] for r, b in zip(rs, rows[names[0]]))
    nodes = st.median(cost(r)[2] - cost(b)[2] for r, b in zip(rs, rows[names[0]]))
    total = [sum(c) for c in zip(*rs)]
    say(f"{name:32}" + "".join(f"{st.median(c):6.0f}" for c in zip(*map(cost, rs))), f"| {own:+4.0f} {nodes:+4.0f} {mid:+4.0f} (+-{0.93 * (hi - lo) / len(gaps) ** 0.5:.0f}) |",
        *(f"{st.median(quantile(r[:256], q) for r in rs):.2f}" for q in (.5, .99)), f"| {100 * sum(total[240:256]) / sum(total[:256]):.2f} |",
        *(f"{k}:{quantile(h, .5):.2f}/{quantile(h, .99):.2f}x{sum(h) / sum(total[:256]):.2f}" for k in range(1, 16) if sum(h := total[k * 256:k * 256 + 256])))
for line in open(out + ".json"):
    r = json.loads(line)
    say("PASS" if r["passed"] else "fail", *(f"{k}={r.get(k)}" for k in "on_time_share worst_cutover_on_time_share wrong p50_ms p99_ms p999_ms cpu_us_per_request client_cpu_us_per_request server_cpu_us_per_request calls_per_request hedge_share cache_hit_share stolen_cores".split()), r["setup"].get("lanes"), r["setup"].get("wide_shards"))
