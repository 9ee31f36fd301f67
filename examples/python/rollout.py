"""Rolls out a retrained model under load: a canary, the whole fleet, a way back, and the drop of the old one.

Usage: python rollout.py CLUSTER FOLDER

FOLDER gets the dense weights. Every score that a ranker makes is compared with the trainer's own.
"""

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import torch
from train_and_serve import ClickModel, random_batch, train  # type: ignore[import-not-found]

import sheaf

RANKERS, BATCHES_IN_EACH_STAGE = 4, 20
OLD, NEW = "ctr-0105", "ctr-0106"

# The trainer's own models, to check the rankers by. Rankers would have no such thing.
trained: dict[str, ClickModel] = {}


def train_and_publish(cluster: str, name: str, folder: Path) -> None:
    model = trained[name] = ClickModel()
    train(model, steps=50)
    # The dense weights are stored first, so whoever can see the version can load them.
    dense = folder / f"{name}.pt"
    torch.save(model.head.state_dict(), dense)
    tables = {table: embedding.weight for table, embedding in model.tables.items()}
    sheaf.publish(cluster, tables, model=name, meta={"dense": str(dense)})


class Scorer:
    """A client and the dense weights that belong to its model. The two only ever change together."""

    def __init__(self, cluster: str, name: str) -> None:
        self.name = name
        self.client = sheaf.Client(cluster, model=name)
        self.network = ClickModel()
        self.network.head.load_state_dict(torch.load(self.client.describe().meta["dense"]))

    def score(self, batch: dict[str, torch.Tensor]) -> torch.Tensor:
        rows = self.client.lookup(batch, deadline_ms=10_000)
        return self.network.score(rows.tensor("user"), rows.tensor("ad"))


class Ranker:
    def __init__(self, cluster: str) -> None:
        self.cluster = cluster
        self.scorers = {OLD: Scorer(cluster, OLD)}
        self.serving = self.scorers[OLD]
        self.batches = 0

    def move_to(self, name: str) -> None:
        """Loads the model beside the one that it serves, and then switches."""
        if name not in self.scorers:
            self.scorers[name] = Scorer(self.cluster, name)
        self.serving = self.scorers[name]

    def serve(self, stop: threading.Event) -> None:
        while not stop.wait(0.005):
            scorer, batch = self.serving, random_batch()
            with torch.no_grad():
                if not torch.equal(scorer.score(batch), trained[scorer.name](batch)):
                    raise RuntimeError(f"a score from {scorer.name} differs from the trainer's")
            self.batches += 1


def main(cluster: str, folder: Path) -> None:
    torch.set_num_threads(1)
    train_and_publish(cluster, OLD, folder)
    rankers = [Ranker(cluster) for _ in range(RANKERS)]
    stop = threading.Event()
    with ThreadPoolExecutor(RANKERS) as pool:
        running = [pool.submit(ranker.serve, stop) for ranker in rankers]

        def stage(title: str, on_new: int) -> None:
            for number, ranker in enumerate(rankers):
                ranker.move_to(NEW if number < on_new else OLD)
            for ranker, work in zip(rankers, running, strict=True):
                enough = ranker.batches + BATCHES_IN_EACH_STAGE
                while ranker.batches < enough:
                    work.result() if work.done() else time.sleep(0.01)
            print(f"{title}: {on_new} of {RANKERS} rankers on {NEW}, and every score equals the trainer's")

        try:
            train_and_publish(cluster, NEW, folder)
            stage("published", on_new=0)
            stage("canary", on_new=1)
            stage("moved", on_new=RANKERS)
            stage("back", on_new=0)
            stage("moved again", on_new=RANKERS)
            for ranker in rankers:
                ranker.scorers.pop(OLD).client.close()
            sheaf.drop_model(cluster, OLD, force=True)  # In production, wait a minute and leave out force.
            stage("dropped", on_new=RANKERS)
        finally:
            stop.set()
    for work in running:
        work.result()


if __name__ == "__main__":
    main(sys.argv[1], Path(sys.argv[2]))
