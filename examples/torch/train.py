"""Trains a small click model, publishes its table, and exports the rest for score.cc.

Usage: python train.py CLUSTER FOLDER

The first run leaves FOLDER/ranker.pt (TorchScript) and FOLDER/ranker.pt2 (AOTInductor). Each later run trains
only the table, and publishes it: running rankers cut over, with no new export.
"""

import sys
from pathlib import Path

import torch
from torch import Tensor
from torch.nn.functional import binary_cross_entropy_with_logits

import sheaf.torch

ADS, DIM, BATCH, CLICKS = 100, 16, 256, 3
# As in score.cc: two users clicked the ads [2, 4] and [7], and each is shown the ad 8.
REQUEST = torch.tensor([2, 4, 7, 8, 8]), torch.tensor([2, 1, 1, 1])


class Ranker(torch.nn.Module):  # type: ignore[misc]
    def __init__(self, cluster: str, head: torch.nn.Module) -> None:
        super().__init__()
        self.sparse = sheaf.torch.Embeddings(
            cluster, {"clicked": ("ad", "sum"), "shown": ("ad", None)}, model="ctr", deadline_ms=10_000
        )
        self.head = head

    def forward(self, values: Tensor, lengths: Tensor) -> tuple[Tensor, Tensor]:
        out = self.sparse(values, lengths)
        return self.head(out.embeddings["clicked"] * out.embeddings["shown"]).flatten(), out.version


def train(ads: torch.nn.Module, head: torch.nn.Module) -> None:
    """Users like the ads whose numbers are as odd or even as those that they clicked."""
    optimiser = torch.optim.Adam([*ads.parameters(), *head.parameters()], lr=0.02)
    for _ in range(100):
        taste, shown = torch.randint(2, (BATCH,)), torch.randint(ADS, (BATCH,))
        clicked = 2 * torch.randint(ADS // 2, (BATCH, CLICKS)) + taste[:, None]
        scores = head(ads(clicked).sum(1) * ads(shown)).flatten()
        optimiser.zero_grad()
        binary_cross_entropy_with_logits(scores, (shown % 2 == taste).float()).backward()
        optimiser.step()


def export(ranker: Ranker, folder: Path) -> None:
    torch.jit.script(ranker).save(folder / "ranker.pt")
    program = torch.export.export(ranker, REQUEST, dynamic_shapes=[{0: torch.export.Dim.DYNAMIC}] * 2)
    torch._inductor.aoti_compile_and_package(program, package_path=str(folder / "ranker.pt2"))


def main(cluster: str, folder: Path) -> None:
    ads, head = model = torch.nn.ModuleList([torch.nn.Embedding(ADS, DIM), torch.nn.Linear(DIM, 1)])
    checkpoint = folder / "checkpoint.pt"
    if checkpoint.exists():
        model.load_state_dict(torch.load(checkpoint))
        head.requires_grad_(False)
    train(ads, head)
    version = sheaf.publish(cluster, {"ad": (torch.arange(ADS), ads.weight)}, model="ctr")
    if not checkpoint.exists():
        folder.mkdir(parents=True, exist_ok=True)
        export(Ranker(cluster, head), folder)
    torch.save(model.state_dict(), checkpoint)

    rows = ads(REQUEST[0])
    scores = head(torch.stack([rows[0] + rows[1], rows[2]]) * rows[3:]).flatten()
    print(f"version {version}:", *scores.tolist())


if __name__ == "__main__":
    main(sys.argv[1], Path(sys.argv[2]))
