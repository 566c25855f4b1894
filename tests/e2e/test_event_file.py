"""The events outlast the controller's process."""

from pathlib import Path

from daemon_support import run_json
from harness import wait_until


def test_events_survive_a_crash_that_tears_the_last_line(cluster):
    cluster.create_volume("db", "4MiB")
    old_events = run_json(cluster, "events")
    path = Path(cluster.controllers[0]["socket"]).with_suffix(".events.jsonl")
    wait_until(lambda: path.exists() and path.read_text().count('"sequence"') >= len(old_events), "the event file")
    cluster.run_verb("kill", "controller0")
    with path.open("a") as file:
        file.write('{"message":"torn')
    for start_count in (2, 3):
        cluster.run_verb("restart", "controller0")
        wait_until(lambda: path.read_text().count("daemon_started") == start_count, "the start")
        cluster.wait_for_state("healthy")
        events = run_json(cluster, "events")
        assert events[:len(old_events)] == old_events
        assert [event["type"] for event in events].count("daemon_started") == start_count
        assert [event["sequence"] for event in events] == list(range(1, len(events) + 1))
        cluster.run_verb("kill", "controller0")
