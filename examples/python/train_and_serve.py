"""Trains a small click model, publishes its embeddings and then a delta, and scores from the served rows.

Usage: python train_and_serve.py CLUSTER
"""

import sys

import torch

import sheaf

USERS, ADS, DIM, BATCH = 2_000, 500, 16, 256


class ClickModel(torch.nn.Module):  # type: ignore[misc]
    def __init__(self) -> None:
        super().__init__()
        self.tables = torch.nn.ModuleDict(
            {"user": torch.nn.Embedding(USERS, DIM), "ad": torch.nn.Embedding(ADS, DIM)}
        )
        self.head = torch.nn.Linear(DIM, 1)

    def score(self, user_rows: torch.Tensor, ad_rows: torch.Tensor) -> torch.Tensor:
        return self.head(user_rows * ad_rows).squeeze(1)

    def forward(self, batch: dict[str, torch.Tensor]) -> torch.Tensor:
        return self.score(self.tables["user"](batch["user"]), self.tables["ad"](batch["ad"]))


def random_batch() -> dict[str, torch.Tensor]:
    return {"user": torch.randint(USERS, (BATCH,)), "ad": torch.randint(ADS, (BATCH,))}


def train(model: ClickModel, steps: int) -> dict[str, torch.Tensor]:
    """Returns the IDs whose rows changed. Plain SGD leaves the others alone."""
    batches = [random_batch() for _ in range(steps)]
    for batch in batches:
        clicked = ((batch["user"] + batch["ad"]) % 2).float()
        model.zero_grad()
        torch.nn.functional.binary_cross_entropy_with_logits(model(batch), clicked).backward()
        with torch.no_grad():
            for parameter in model.parameters():
                parameter -= 0.5 * parameter.grad
    return {name: torch.cat([batch[name] for batch in batches]).unique() for name in model.tables}


def compare(model: ClickModel, client: sheaf.Client, version: int) -> None:
    batch = random_batch()
    served = client.lookup(batch, min_version=version, deadline_ms=1000)
    with torch.no_grad():
        if not torch.equal(model.score(served.tensor("user"), served.tensor("ad")), model(batch)):
            sys.exit(f"version {served.version}: the served scores differ from the local ones")
    print(f"version {served.version}: {BATCH} served scores equal the local ones")


def main(cluster: str) -> None:
    torch.manual_seed(0)
    model = ClickModel()
    with sheaf.Client(cluster) as client:
        train(model, steps=50)
        weights = {name: table.weight for name, table in model.tables.items()}
        compare(model, client, sheaf.publish(cluster, weights, label="full"))

        changed = train(model, steps=2)
        delta = {name: (ids, weights[name][ids]) for name, ids in changed.items()}
        compare(model, client, sheaf.publish(cluster, delta, delta=True, label="two more steps"))


if __name__ == "__main__":
    main(sys.argv[1])
