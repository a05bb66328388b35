"""A whole run: on a cluster of our own with faults, or on one that is given."""

import math
import random
import resource
import time

from .clients.api import Api
from .clients.workload import Workload
from .faults import catalogue, hard_input, security
from .faults.scene import Scene, Stuck
from .lab.cluster import RETENTION, Cluster, Served
from .waiting import wait_for

LAST_FAULT = "lose-all-segments"
"""So that the last snapshot is read from what is durable, and not from the nodes' copies of it."""


def local(record, coref, load, *, seed, nodes, plan, patience, seconds=math.inf, **options):
    """Injects the faults of the plan in turn, and starts none after `seconds`. The options are the cluster's."""
    endings = [name for name in plan if name in catalogue.ENDINGS]
    plan = [name for name in plan if name not in endings]
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with (Cluster if nodes > 1 else Served)(coref, record.folder, nodes, **options) as cluster:
        cluster.found(3 if plan[:1] == ["grow-from-three"] else nodes)
        workload = Workload(Api(record, cluster.token), cluster.coref, load, seed, patience)
        scene = Scene(cluster, workload, patience)
        if not wait_for(cluster.ready, patience):
            raise SystemExit(f"The cluster did not start. Its logs are in {record.folder / 'logs'}.")
        workload.start([node.url for node in cluster.nodes], RETENTION)
        try:
            if not plan or plan[0] not in catalogue.OPENINGS:
                scene.expect_progress(cluster.nodes, epochs=3)
            for number, name in enumerate([*plan, LAST_FAULT]):
                if record.now() > seconds and number < len(plan):
                    continue
                if lack := catalogue.lacking(name, cluster, number):
                    scene.say(f"{name} is SKIPPED: it needs {lack}")
                    continue
                scene.begin(name, random.Random(f"{seed} {number}"))
                catalogue.KINDS[name].inject(scene)
                scene.recover()
        except Stuck as stuck:
            scene.say(f"STUCK after {scene.kind}: {stuck}")
            endings.clear()
            for node in cluster.nodes:
                if not node.running:
                    node.kill()
                    node.start()
        security.secrets_on_command_lines(cluster, record)
        workload.finish()
        try:
            _end(scene, endings, seed)
        except Stuck as stuck:
            scene.say(f"STUCK after {scene.kind}: {stuck}")
    security.search_logs(cluster, record)


def _end(scene, endings, seed):
    if scene.failing:
        found = hard_input.quarantined(scene).keys()
        detail = f"in the end, only mentions that make a stage fail are in quarantine: {sorted(found)[:10]}"
        scene.record.probe("quarantine", found == scene.failing, detail)
    for number, name in enumerate(endings):
        scene.begin(name, random.Random(f"{seed} ending {number}"))
        catalogue.KINDS[name].inject(scene)


def remote(record, coref, load, *, seed, urls, token, retention, gone, patience, seconds):
    """Runs the clients for that long. Faults are for others to inject, and to heal in the end."""
    workload = Workload(Api(record, token), coref, load, seed, patience)
    workload.start(urls, retention)
    end = record.now() + seconds
    while (left := end - record.now()) > 0:
        time.sleep(min(10, left))
        silent = [url for url in urls if workload.writers.acknowledged_at.get(url, 0) < record.now() - 5]
        print(f"{record.now():7.1f} s  epoch {workload.readers.newest}; acknowledging nothing: {silent}", flush=True)
    workload.finish(gone)
