"""What the chart renders. This needs no Kubernetes."""

import json
import re
import subprocess
import tomllib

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


def one_object(rendered: str, text: str) -> str:
    (found,) = (each for each in rendered.split("\n---\n") if text in each)
    return found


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


@pytest.mark.parametrize("shards", [1, 4])
def test_each_zone_has_a_spare_to_take_an_absent_replicas_copy(shards: int) -> None:
    rendered = render(f"shards={shards}")
    for zone in "abc":
        assert f"replicas: {shards + 1}\n" in one_object(rendered, f"\n  name: release-name-shard-{zone}\n")


def test_540_nodes_roll_in_three_steps() -> None:
    rendered = render("shards=180", "shard.sparesPerZone=0")
    assert rendered.count("replicas: 180") == rendered.count('"safe-to-stop"') == 3
    assert "helm.sh/hook: post-upgrade,post-rollback" in rendered


def test_budgets_name_how_many_pods_must_stay() -> None:
    def minimums(*settings: str) -> list[int]:
        rendered = render("shards=4", "router.perZone=2", *settings)
        start = "kind: PodDisruptionBudget\nmetadata:\n  name: release-name-"
        budgets = [one_object(rendered, start + role) for role in ("shard", "router", "controller", "etcd")]
        return [int(number) for budget in budgets for number in re.findall(r"minAvailable: (\d+)", budget)]

    assert minimums() == [14, 5, 2, 2]
    assert minimums("shard.drainZone=b") == [10, 4, 2, 2]


def test_without_init_no_node_starts_until_it_is_known_whether_to_stamp_its_volume() -> None:
    def gates_and_stamps(*settings: str) -> tuple[int, int]:
        return render(*settings).count("schedulingGates"), render(*settings).count("--if-needed")

    assert gates_and_stamps() == gates_and_stamps("init=false", "restore=none") == (0, 0)
    assert gates_and_stamps("restore=null") == (0, 0)  # as with an earlier chart's values
    assert gates_and_stamps("init=false") == (3, 0)
    assert gates_and_stamps("init=false", f"restore={'a' * 32}") == (0, 3)


def test_a_servers_pod_carries_its_own_configuration() -> None:
    nodes = one_object(render("shard.config.threads=7"), "\n  name: release-name-shard-a\n")
    assert "threads = 7" in nodes
    assert "--config=/etc/sheaf-server/server.toml" in nodes


def test_every_node_is_a_seed() -> None:
    (seeds,) = set(re.findall(r"(?m)^ +seeds = (.*)", render()))
    assert '"release-name-shard.default.svc.cluster.local:7100"' in seeds


def test_the_rollout_begins_by_forbidding_evictions() -> None:
    job = one_object(render(), "helm.sh/hook: post-upgrade")
    assert re.findall(r"- name: (.*)", job)[0] == "no-evictions"


def test_a_member_of_etcd_can_be_told_to_join_the_others() -> None:
    members = one_object(render(), "ETCD_INITIAL_CLUSTER_STATE")
    assert "{name: release-name-etcd-joining, key: state, optional: true}" in members
    assert "--initial-cluster-state" not in members


def test_the_founding_job_carries_its_spec_for_later_revisions() -> None:
    job = one_object(render(), "name: release-name-init-1")
    (copy,) = re.findall(r"sheaf/init-spec: (.*)}", job)
    assert f"\nspec: {json.loads(copy)}" in job


def test_without_init_the_cluster_counts_as_founded() -> None:
    assert "\n  name: release-name-founded\n" not in render()
    assert "kind: ConfigMap" in one_object(render("init=false"), "\n  name: release-name-founded\n")


def test_a_rollbacks_guard_looks_at_the_charts_etcd() -> None:
    assert "etcd-keeps-its-majority" in one_object(render(), "name: release-name-rollback-guard")
    assert "etcd-keeps-its-majority" not in render("etcd.existing={e:2379}")


def test_rendered_files_have_one_job_of_each_name() -> None:
    assert render().count("name: release-name-roll\n") == 1


def test_shard_nodes_restart_for_their_own_settings_only() -> None:
    assert len(revisions()) == 3
    assert revisions("shards=5", "router.config.threads=4") == revisions()
    assert not revisions("shard.config.threads=4") & revisions()


def test_each_mirrored_model_has_a_follower_with_the_sources_own_certificate() -> None:
    source = ("mirror.source.controllers={east:7100}", "mirror.source.seeds={east:7101}")
    settings = ("mirror.models={ctr,Ads_2}", *source)
    assert helm("lint --strict", *settings).returncode == 0
    assert "component: mirror" not in render() + render("mirror=null")
    for model in ("ctr", "Ads_2"):
        follower = one_object(render(*settings), f"--model={model}")
        (annotations,) = re.findall(r"annotations: (.*)", follower)
        config = tomllib.loads(json.loads(annotations)["sheaf/config"])
        assert (config["controllers"], config["tls_key"]) == (["east:7100"], "/etc/sheaf-source-tls/tls.key")
        assert '"release-name-source"' in follower
        usage = run(PROGRAMS / "sheaf", "mirror", "--help")
        assert all(flag in usage for flag in re.findall(r"--[a-z]+", follower))


@pytest.mark.parametrize(
    ("setting", "cause"),
    [
        ("mirror.models={ctr}", "mirror.source"),
        ("zones={p,q}", "three zones"),
        ("shards=0", "shards"),
        ("shrads=2", "shrads"),
        ("restore=yes", "restore"),
        ("shard.drainZone=p", "none of"),
    ],
)
def test_bad_values_are_refused(setting: str, cause: str) -> None:
    done = helm("template", setting)
    assert done.returncode != 0
    assert cause in done.stderr
