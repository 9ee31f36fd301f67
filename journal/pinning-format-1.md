# Pinning the first release's format

2027-01-07. The catalog, the protocol and the store were all about to change, and no test would have noticed if data
written by `d8e12f5` stopped opening: every test wrote with the code that it then read with.

## What is kept

| Option | Why, or why not |
|---|---|
| Build `d8e12f5` in the test, and upgrade it live | It needs the history and a second build at each run. Done once by hand instead, below. |
| Bytes encoded by a test, from structs filled by hand | They would show what the codec does, not what a cluster leaves behind. |
| A real cluster's folder | Chosen. With etcd reduced to its one lasting key, 18 nodes pack into 31 KB. |

The same archive feeds `stored_test.cc`, which decodes it, and `test_upgrade.py`, which runs it. It showed one thing that
made-up bytes would not have: etcd had the open draft and a next serial of 8, while all 18 nodes had stored a catalog
without it, and with 7.

The archive has no certificates, which would expire and would put private keys in the repository, so it runs without TLS.
Its files name fixed ports, and its catalog is checksummed. Rewriting the ports would test other bytes than the old release
wrote, so the test takes a network namespace instead. The price is that it cannot run where users may not make one.

## Getting a split plan

The planner refused a split for 250 rows, and again for 820. It allows a wide shard twice its even share, less four standard
deviations of hashing. Six shards then need about 1,100 rows, a fifth of them in the hot table. The archive has 1,270.

## The live upgrade, with TLS

A running `cluster up` folder of `d8e12f5`, with two versions and an open draft, was taken down and brought up by the new
programs. Its certificates, rows and retry key all worked, and so did a delta, a rollback, a rebalance, added nodes and a
rolling restart. The open draft was aborted, and said why.

Leaving out `down` showed two faults, since fixed. `cluster up` added the cluster's name to the files of processes that
were still running, so that their clients refused the configuration, and then hung. `cluster restart` hung too.
