"""What releases stored in rollout*.tar.xz: models, metadata, keys, holds and pins. It never changes."""

from pathlib import Path

from tests.golden.contents import Publish, rows

ARCHIVES = {
    "6ff5b9c": Path(__file__).with_name("rollout.tar.xz"),
    "58e08e7": Path(__file__).with_name("rollout-58e08e7.tar.xz"),
    "cb1553f8": Path(__file__).with_name("rollout-cb1553f8.tar.xz"),
    "f33c41fc": Path(__file__).with_name("rollout-f33c41fc.tar.xz"),
}
# In the archive: etcd's keys that outlive a leader, and their values in base64.
ETCD_KEYS = "etcd-keys.json"

# By the version that each made. Version 6 is a rollback of ctr to 3, and the model of 7 was dropped.
PUBLISHES = {
    1: Publish(("--key", "one", "--meta", "dense=d1"), {"user": rows("user", range(500), 1)}),
    2: Publish(
        ("--key", "one", "--model", "ctr", "--meta", "dense=c2", "--meta", "team=ads"),
        {"user": rows("user", range(0, 900, 3), 2), "tag": rows("tag", range(100), 2)},
    ),
    3: Publish(
        ("--key", "two", "--model", "ctr", "--delta", "--base", "2", "--meta", "step=3"),
        {"user": rows("user", range(20), 3)},
        {"tag": [5]},
    ),
    4: Publish(("--key", "two", "--delta", "--base", "1"), {"user": rows("user", range(490, 510), 4)}),
    5: Publish(
        ("--key", "three", "--model", "ctr", "--delta", "--base", "3", "--meta", "step=5"),
        {"tag": rows("tag", range(10), 5)},
    ),
    7: Publish(("--key", "one", "--model", "gone"), {"tag": rows("tag", range(10), 7)}),
    8: Publish(
        ("--key", "four", "--model", "ctr", "--hold", "--delta", "--base", "6", "--meta", "step=8"),
        {"user": rows("user", range(30, 40), 8)},
    ),
    9: Publish(("--key", "one", "--model", "trial", "--hold"), {"item": rows("item", range(20), 9)}),
}
ROLLBACK = ("--key", "back", "--model", "ctr", "--to", "3")
PINNED = 2

_third = PUBLISHES[3].applied_to(PUBLISHES[2].upserts)
_meta = {"dense": "c2", "team": "ads"}
# Each retained version's model, tables and metadata.
RETAINED = {
    1: ("default", PUBLISHES[1].upserts, {"dense": "d1"}),
    2: ("ctr", PUBLISHES[2].upserts, _meta),
    4: ("default", PUBLISHES[4].applied_to(PUBLISHES[1].upserts), {"dense": "d1"}),
    5: ("ctr", PUBLISHES[5].applied_to(_third), _meta | {"step": "5"}),
    6: ("ctr", _third, _meta | {"step": "3"}),
    8: ("ctr", PUBLISHES[8].applied_to(_third), _meta | {"step": "8"}),
    9: ("trial", PUBLISHES[9].upserts, {}),
}

# One part of two was written to a draft of the default model, which was still open when the cluster stopped.
OPEN_DRAFT_KEY = "open"
OPEN_PART = Publish((), {"user": rows("user", range(800, 820), 10)})
