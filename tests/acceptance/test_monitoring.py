"""The shipped alert rules and dashboard: on made-up series in promtool, and in a Prometheus that scrapes coref."""

import json
import os
import re
import signal
import subprocess
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from urllib.error import HTTPError
from urllib.parse import urlencode, urlsplit
from urllib.request import urlopen

import pytest
import yaml
from coref import Client, Mention
from running import ROOT, daemon, eventually, free_port, started

RULES = ROOT / "deploy/prometheus-alerts.yml"
ALERTS = {rule["alert"] for rule in yaml.safe_load(RULES.read_text())["groups"][0]["rules"]}

DASHBOARD = [
    target["expr"].replace("$job", "coref").replace("$__rate_interval", "1m")
    for panel in json.loads((ROOT / "deploy/grafana-dashboard.json").read_text())["panels"]
    for target in panel["targets"]
]

HEALTHY = {
    "up": 1,
    "coref_ready": 1,
    "coref_epoch": 7,
    "coref_epoch_failures": 0,
    "coref_epoch_retry_running": 0,
    "coref_epoch_stalled": 0,
    'coref_lost_ledgers,kind="record"': 0,
    'coref_lost_ledgers,kind="derived"': 1,
    "coref_quarantined_mentions": 0,
    "coref_purge_waiting_nodes": 0,
    "coref_purge_failures": 0,
    "coref_backup_overdue_seconds": 60,
    "coref_backup_failing_targets": 0,
    "coref_backup_targets_before_purge": 0,
    "coref_oldest_waiting_seconds": 60,
    "coref_disk_free_bytes": 50,
    "coref_disk_size_bytes": 100,
    "coref_disk_capacity_mentions": 1000,
    "coref_cluster_nodes_up": 6,
    "coref_cluster_writable_bookies": 6,
    "coref_cluster_refilling_bookies": 0,
    "coref_cluster_missing_copies": 0,
    "coref_cluster_voters": 5,
    "coref_cluster_warnings": 0,
    "coref_cluster_executors": 6,
    "coref_cluster_epoch_mentions": 0,
    'coref_request_seconds_count,status="503"': 3,
    'coref_request_seconds_count,status="500"': 1,
}

# How many of six nodes have the trouble, their series in its 40 minutes, and all the alerts that must then fire.
TROUBLES = [
    (0, {}, ""),
    (1, {"up": "0x40"}, "NodeDown"),
    (1, {"coref_ready": "0x40"}, "NodeNotReady"),
    (6, {"coref_ready": "0x40"}, "NodeNotReady ServiceDown"),
    (6, {"up": "0x40", "coref_ready": "stale"}, "NodeDown ServiceDown"),
    (6, {"coref_cluster_writable_bookies": "5x40"}, "BookieDown"),
    (6, {"coref_cluster_writable_bookies": "2x40"}, "BookieDown IngestImpossible"),
    (6, {"coref_cluster_missing_copies": "9x40"}, "CopiesMissing"),
    (6, {"coref_cluster_missing_copies": "0x35 9x4"}, ""),
    (6, {"coref_cluster_refilling_bookies": "1x40"}, "CopiesMissing"),
    (6, {'coref_lost_ledgers,kind="record"': "1x40"}, "DataLost"),
    (6, {"coref_cluster_voters": "4x40"}, "VoterMissing"),
    (1, {"coref_cluster_voters": "0x40", "coref_cluster_missing_copies": "9x40"}, ""),
    (6, {"coref_cluster_voters": "stale"}, "HealthUnknown"),
    (6, {"coref_cluster_executors": "0x40"}, "NoDistributor"),
    (6, {"coref_epoch_failures": "1+1x40"}, "EpochsFailing"),
    (6, {"coref_epoch_failures": "1x40"}, "EpochsFailing"),
    (6, {"coref_epoch_failures": "1+1x40", "coref_epoch_retry_running": "1x40"}, "EpochsFailing"),
    (6, {"coref_epoch_failures": "0x20 3x19", "coref_epoch_retry_running": "0x20 1x19"}, ""),
    (1, {"coref_epoch_stalled": "1x40"}, "NothingMoves"),
    (6, {"coref_epoch_stalled": "0x38 1 0"}, ""),
    (1, {"coref_oldest_waiting_seconds": "60+60x40"}, "MentionsWaiting"),
    (6, {"coref_cluster_epoch_mentions": "5x40"}, "EpochStalled"),
    (6, {"coref_cluster_epoch_mentions": "5x40", "coref_epoch": "8+1x40"}, ""),
    (6, {"coref_cluster_epoch_mentions": "0x35 5x4"}, ""),
    (1, {"coref_disk_free_bytes": "10x40"}, "DiskFilling"),
    (1, {"coref_disk_free_bytes": "5e8x40", "coref_disk_size_bytes": "1e9x40"}, "DiskFilling"),
    (1, {"coref_disk_capacity_mentions": "0x40"}, "DiskFull"),
    (1, {'coref_request_seconds_count,status="503"': "4+1x40"}, "RequestsRefused"),
    (1, {'coref_request_seconds_count,status="500"': "1x30 2x9"}, "InternalErrors"),
    (1, {'coref_request_seconds_count,status="500"': "stale _x30 1x8"}, "InternalErrors"),
    (1, {"coref_cluster_warnings": "1x40"}, "StatusWarns"),
    (6, {"coref_purge_waiting_nodes": "1x40"}, "PurgeBlocked"),
    (6, {"coref_purge_failures": "2x40"}, "PurgeFailing"),
    (6, {"coref_backup_overdue_seconds": "3000+60x40"}, "BackupOld"),
    (6, {"coref_backup_failing_targets": "1x40"}, "BackupFailing"),
    (6, {"coref_backup_targets_before_purge": "1x40"}, ""),
    (
        6,
        {"coref_backup_targets_before_purge": "1x40", "coref_backup_failing_targets": "1x40"},
        "BackupFailing BackupHoldsErased",
    ),
    (6, {"coref_quarantined_mentions": "2x40"}, "MentionsQuarantined"),
]


def test_every_alert_has_its_line_in_the_manual_and_a_trouble_here() -> None:
    assert set(re.findall(r"^\| \**`(Coref\w+)`", (ROOT / "docs/operations.md").read_text(), re.MULTILINE)) == ALERTS
    assert {f"Coref{name}" for *_, firing in TROUBLES for name in firing.split()} == ALERTS


def test_each_trouble_fires_its_alerts_and_no_others(tmp_path: Path) -> None:
    def series(key: str, node: int, later: str) -> dict[str, str]:
        name, _, labels = key.partition(",")
        return {"series": f'{name}{{job="coref",instance="{node}",{labels}}}', "values": f"{HEALTHY[key]}x20 {later}"}

    def case(nodes: int, changed: dict[str, str], firing: str) -> dict[str, object]:
        check = {
            "expr": 'group by (alertname) (ALERTS{alertstate="firing"})',
            "eval_time": "60m",
            "exp_samples": [{"labels": f'{{alertname="Coref{name}"}}', "value": 1} for name in firing.split()],
        }
        inputs = [
            series(key, node, changed[key] if key in changed and node < nodes else f"{HEALTHY[key]}x40")
            for key in HEALTHY
            for node in range(6)
        ]
        return {"name": str(changed), "interval": "1m", "input_series": inputs, "promql_expr_test": [check]}

    tests = {"rule_files": [str(RULES)], "tests": [case(*trouble) for trouble in TROUBLES]}
    (tmp_path / "tests.yml").write_text(json.dumps(tests))
    subprocess.run(["promtool", "test", "rules", tmp_path / "tests.yml"], check=True)


def test_prometheus_is_quiet_while_all_is_well_and_notices_a_node_that_dies(
    request: pytest.FixtureRequest, tmp_path: Path
) -> None:
    def query(expression: str) -> list[dict]:
        try:
            with urlopen(f"http://127.0.0.1:{port}/api/v1/query?{urlencode({'query': expression})}") as answer:
                return json.load(answer)["data"]["result"]
        except HTTPError as starting:
            assert starting.status == 503
            return []

    def alerts() -> set[str]:
        """Also those that are pending. How full this machine's disk is, is not the test's business."""
        return {found["metric"]["alertname"] for found in query("ALERTS")} - {"CorefDiskFilling"}

    nodes, port = request.config.getoption("--nodes"), free_port()
    with ExitStack() as running:
        service = running.enter_context(started(tmp_path / "data", nodes))
        Client(service.url, service.token).ingest([Mention("m", "person", "Ann Lee")], wait=True)
        service.run("backup", "--to", tmp_path / "backup")
        listed = json.loads((tmp_path / "data/cluster.json").read_text())["nodes"] if nodes else [{"url": service.url}]
        targets = [urlsplit(node["url"]).netloc for node in listed]
        config = {
            "global": {"scrape_interval": "2s", "evaluation_interval": "1s"},
            "rule_files": [str(RULES)],
            "scrape_configs": [{"job_name": "coref", "static_configs": [{"targets": targets}]}],
        }
        (tmp_path / "prometheus.yml").write_text(json.dumps(config))
        flags = f"--config.file={tmp_path}/prometheus.yml", f"--storage.tsdb.path={tmp_path}/tsdb"
        with daemon(port, "prometheus", *flags, f"--web.listen-address=127.0.0.1:{port}"):
            needed = {name for name in re.findall(r"coref_\w+", RULES.read_text()) if nodes or "_cluster_" not in name}
            eventually(lambda: len(query("count_over_time(up[1m]) > 1")) == len(targets) and all(map(query, needed)))
            eventually(lambda: not alerts())
            for expression in DASHBOARD:
                if nodes or "_cluster_" not in expression:
                    eventually(partial(query, expression))
                else:
                    assert not query(expression)

            if nodes:
                os.killpg(listed[-1]["pid"], signal.SIGKILL)
                eventually(lambda: alerts() >= {"CorefNodeDown", "CorefVoterMissing", "CorefCopiesMissing"})
            else:
                running.close()
                eventually(lambda: alerts() == {"CorefNodeDown", "CorefServiceDown"})
