"""Callers that reserve are never each told to stop a replica of one shard."""

from tests.checker.service import finish
from tests.scenarios.support import Cluster, assert_refused, new_rows, replicas


def test_two_callers_are_not_each_told_to_stop_a_replica_of_one_shard(cluster: Cluster) -> None:
    cluster.publish({"t": new_rows(range(10))})
    nodes = replicas(0)
    for node in nodes:
        cluster.ask("safe-to-stop", "--wait-s", 60, node).json()

    asking = {node: cluster.begin("safe-to-stop", "--reserve", f"loop-{node}", node) for node in nodes}
    replies = {node: finish(process) for node, process in asking.items()}
    (first,) = (node for node in nodes if replies[node].code != "conflict")
    assert replies.pop(first).json()["safe"]
    for node, reply in replies.items():
        assert f"loop-{first} has reserved {first}" in reply.out
        assert cluster.ask("safe-to-stop", node).code == "conflict"

    cluster.ask("release", f"loop-{first}").json()
    for node in nodes:
        cluster.ask("safe-to-stop", "--reserve", "one-loop", "--reserve-s", 5, node).json()
    cluster.ask("safe-to-stop", "--wait-s", 60, nodes[0]).json()


def test_a_mistaken_request_leaves_its_holder_what_it_had_reserved(cluster: Cluster) -> None:
    cluster.publish({"t": new_rows(range(10))})
    first, second, _ = replicas(0)
    cluster.ask("safe-to-stop", "--wait-s", 60, "--reserve", "loop", first).json()
    for mistake in (["nobody"], ["--zone", "nowhere"], ["--reserve-s", "0", second]):
        assert cluster.ask("safe-to-stop", "--reserve", "loop", *mistake).code in (
            "not_found",
            "invalid_argument",
        )
        assert f"loop has reserved {first}" in cluster.ask("safe-to-stop", second).out
    cluster.ask("release", "loop").json()


def test_a_question_about_no_node_is_refused(cluster: Cluster) -> None:
    assert_refused(cluster.ask("safe-to-stop"), "invalid_argument", "--zone")
    assert_refused(cluster.ask("safe-to-stop", "--zone", "nowhere"), "not_found", "nowhere")
