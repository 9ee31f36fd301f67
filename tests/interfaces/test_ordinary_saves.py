"""A trainer's usual saves go in as they are, with no --skip."""

import json
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
import safetensors.torch
import torch
import torch.distributed.checkpoint

import sheaf as package
from tests.interfaces.support import Cluster
from tests.interfaces.test_trainer_files import refusal, sheaf

State = dict[str, Any]
TABLES = "--table", "user", "--table", "item"


def trained() -> tuple[State, State]:
    top = torch.nn.Sequential(torch.nn.Linear(16, 8), torch.nn.BatchNorm1d(8), torch.nn.Linear(8, 1))
    user, item = torch.nn.Embedding(500, 16), torch.nn.Embedding(300, 16)
    model = torch.nn.ModuleDict({"user": user, "item": item, "top": top})
    optimizer = torch.optim.Adam(model.parameters())
    top(user(torch.arange(9)) * item(torch.arange(9))).sum().backward()
    optimizer.step()
    return model.state_dict(), optimizer.state_dict()


def with_optimizer(out: Path, model: State, optimizer: State) -> Path:
    torch.save({"epoch": 3, "model": model, "optimizer": optimizer, "loss": 0.4}, out / "checkpoint.pt")
    return out


def beside_earlier_epochs(out: Path, model: State, _: State) -> Path:
    (out / "train.log").write_text("epoch 1")
    torch.save(trained()[0], out / "epoch_1.pt")
    torch.save(model, out / "epoch_2.pt")
    return out / "epoch_2.pt"


def as_lightning(out: Path, model: State, optimizer: State) -> Path:
    progress = {"loops": {"fit_loop": {"epoch_progress": {"total": 1}}}, "epoch": 1, "global_step": 9}
    rest = {"callbacks": {"ModelCheckpoint": {"best_model_score": torch.tensor(0.4)}}, "lr_schedulers": []}
    torch.save({"state_dict": model, "optimizer_states": [optimizer]} | progress | rest, out / "step=9.ckpt")
    return out


def distributed(out: Path, model: State, optimizer: State) -> Path:
    torch.distributed.checkpoint.save({"model": model, "optim": optimizer}, checkpoint_id=out)
    return out


def as_transformers(out: Path, model: State, optimizer: State) -> Path:
    safetensors.torch.save_file(model, out / "model.safetensors", {"format": "pt"})
    for name in "config.json", "trainer_state.json":
        (out / name).write_text(json.dumps({"hidden_size": 16}))
    torch.save(optimizer, out / "optimizer.pt")
    torch.save({"cpu": torch.get_rng_state()}, out / "rng_state.pth")
    return out


@pytest.mark.filterwarnings("ignore:torch.distributed")
@pytest.mark.parametrize(
    "save", [with_optimizer, beside_earlier_epochs, as_lightning, distributed, as_transformers]
)
def test_it_is_served_in_float16(
    cluster: Cluster, tmp_path: Path, save: Callable[[Path, State, State], Path]
) -> None:
    model, optimizer = trained()
    path, name = save(tmp_path, model, optimizer), save.__name__
    package.seal(tmp_path)
    if save is as_transformers:  # Its settings could hold anything.
        assert refusal(cluster, "publish", "--model", name, *TABLES, path).endswith("give --numbered\n")
    else:
        sheaf(cluster, "publish", "--model", name, "--dry-run", *TABLES, path)
    package.publish_files(cluster, path, model=name, tables=["user", "it*"], numbered=True, cast="float16")
    package.verify(
        cluster, {table: model[f"{table}.weight"].half() for table in ("user", "item")}, model=name
    )
    assert sheaf(cluster, "verify", "--model", name, *TABLES, "--numbered", "--cast", "float16", path)[
        "matches"
    ]


def test_a_standing_numbered_does_not_let_a_table_lose_its_ids(cluster: Cluster, tmp_path: Path) -> None:
    package.publish(cluster, {"keyed": ([7], torch.ones(1, 4))})
    torch.save({"keyed": torch.ones(1, 4)}, tmp_path / "model.pt")
    assert "--allow-numbering" in refusal(cluster, "publish", "--numbered", tmp_path)
