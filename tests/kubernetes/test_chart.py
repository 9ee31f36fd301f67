"""What the chart renders. This needs no Kubernetes."""

import subprocess

import pytest

from tests.checker.service import PROGRAMS, ROOT
from tests.kubernetes.release import CHART, attempt, run


def helm(verb: str, *settings: str) -> subprocess.CompletedProcess[str]:
    tools = run(ROOT / "scripts/python-env.sh", ROOT / "tests/kubernetes/helm.yml").strip()
    return attempt(f"{tools}/bin/helm", *verb.split(), CHART, *(f"--set={each}" for each in settings))


def render(*settings: str) -> str:
    done = helm("template", *settings)
    assert done.returncode == 0, done.stderr
    return done.stdout


def revisions(*settings: str) -> set[str]:
    return {line for line in render(*settings).splitlines() if "sheaf/revision:" in line}


@pytest.mark.parametrize(
    "setting", ["shards=180", "zones={p,q,r}", "oneMachine=true", "etcd.existing={e:2379}"]
)
def test_it_passes_the_linter(setting: str) -> None:
    done = helm("lint --strict", setting)
    assert done.returncode == 0, done.stdout


def test_its_image_is_the_one_that_is_built() -> None:
    assert f'"localhost/sheaf:{run(PROGRAMS / "sheaf", "--version").split()[1]}"' in render()


def test_540_nodes_roll_in_three_steps() -> None:
    rendered = render("shards=180")
    assert rendered.count("replicas: 180") == rendered.count('"safe-to-stop"') == 3


def test_shard_nodes_restart_for_their_own_settings_only() -> None:
    assert len(revisions()) == 3
    assert revisions("shards=5", "router.config.threads=4") == revisions()
    assert not revisions("shard.config.threads=4") & revisions()


@pytest.mark.parametrize(
    ("setting", "cause"),
    [
        ("zones={p,q}", "three zones"),
        ("shards=0", "shards"),
        ("shrads=2", "shrads"),
        ("shard.drainZone=p", "none of"),
    ],
)
def test_bad_values_are_refused(setting: str, cause: str) -> None:
    done = helm("template", setting)
    assert done.returncode != 0
    assert cause in done.stderr
