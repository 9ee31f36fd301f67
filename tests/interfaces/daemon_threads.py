"""Exits while daemon threads are in lookups. Usage: daemon_threads.py CLUSTER TABLE"""

import sys
import threading

import sheaf

client, started = sheaf.Client(sys.argv[1]), threading.Barrier(5)


def read() -> None:
    started.wait()
    while True:
        client.lookup({sys.argv[2]: [1]}, deadline_ms=10_000)


for _ in range(4):
    threading.Thread(target=read, daemon=True).start()
started.wait()
client.lookup({sys.argv[2]: [1]}, deadline_ms=10_000)
