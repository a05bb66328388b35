"""A whole run: on a cluster of our own with faults, or on one that is given."""

import math
import random
import resource
import time

from .clients.api import Api
from .clients.workload import Workload
from .faults import catalogue, hard_input, security, wrong_disks
from .faults.injector import Injector, NoProgress
from .testbed.cluster import RETENTION, Cluster, SingleProcess
from .waiting import wait_for

LAST_FAULT = "lose-all-segments"
"""So that the last snapshot is read from what is durable, and not from the nodes' copies of it."""
LAST_CALM = 15
BASE_FAULT = "base-under-kills"
"""It sends the base itself."""


def local(record, coref, load, *, seed, nodes, plan, timeout, seconds=math.inf, **options):
    """Injects the faults of the plan in turn, and starts none after `seconds`. The options are the cluster's."""
    final_kinds = [name for name in plan if name in catalogue.FINAL_KINDS]
    plan = [name for name in plan if name not in final_kinds]
    _, max_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_files, max_files))
    with (Cluster if nodes > 1 else SingleProcess)(coref, record.folder, nodes, **options) as cluster:
        if "foreign-disk" in plan and plan[0] not in catalogue.FROM_THREE:
            wrong_disks.run_an_earlier_cluster(cluster, timeout)
        cluster.found(3 if plan and plan[0] in catalogue.FROM_THREE else nodes)
        workload = Workload(Api(record, cluster.token), cluster.coref, load, seed, timeout)
        injector = Injector(cluster, workload, timeout)
        if not wait_for(cluster.ready, timeout):
            raise SystemExit(f"The cluster did not start. Its logs are in {record.folder / 'logs'}.")
        if not cluster.newer:
            workload.use_current_version()
        loads_base = plan[:1] == [BASE_FAULT] and not catalogue.missing_requirement(BASE_FAULT, injector, 0)
        workload.start([node.url for node in cluster.nodes], RETENTION, sends_base=not loads_base)
        unreached = [*plan, LAST_FAULT]
        try:
            if not plan or plan[0] not in catalogue.FIRST_KINDS:
                injector.expect_progress(cluster.nodes, epochs=3)
            for number, name in enumerate([*plan, LAST_FAULT]):
                unreached.pop(0)
                if record.now() > seconds and number < len(plan):
                    injector.skip(name, "--seconds has passed")
                    continue
                if missing := catalogue.missing_requirement(name, injector, number):
                    injector.skip(name, f"it needs {missing}")
                    continue
                injector.begin(name, random.Random(f"{seed} {number}"))
                catalogue.KINDS[name].inject(injector)
                injector.recover()
            injector.calm(cluster.nodes, LAST_CALM if load.stall else 0)
        except NoProgress as failure:
            injector.log(f"NO PROGRESS after {injector.kind}: {failure}")
            for name in [*unreached, *final_kinds]:
                injector.skip(name, "the run got stuck")
            final_kinds.clear()
            for node in cluster.nodes:
                if not node.running:
                    node.kill()
                    node.start()
        security.secrets_on_command_lines(cluster, record)
        workload.finish()
        try:
            _end(injector, final_kinds, seed)
        except NoProgress as failure:
            injector.log(f"NO PROGRESS after {injector.kind}: {failure}")
    security.search_logs(cluster, record)


def _end(injector, final_kinds, seed):
    if injector.failing:
        found = hard_input.quarantined(injector).keys()
        detail = f"in the end, only mentions that make a stage fail are in quarantine: {sorted(found)[:10]}"
        injector.record.probe("quarantine", found == injector.failing, detail)
    for number, name in enumerate(final_kinds):
        if missing := catalogue.missing_requirement(name, injector, number):
            injector.skip(name, f"it needs {missing}")
            continue
        injector.begin(name, random.Random(f"{seed} ending {number}"))
        catalogue.KINDS[name].inject(injector)


def remote(record, coref, load, *, seed, urls, token, retention, gone, timeout, seconds):
    """Runs the clients for that long. Faults are for others to inject, and to heal in the end."""
    workload = Workload(Api(record, token), coref, load, seed, timeout)
    workload.use_current_version()
    workload.start(urls, retention)
    end = record.now() + seconds
    while (left := end - record.now()) > 0:
        time.sleep(min(10, left))
        silent = [url for url in urls if workload.writers.acknowledged_at.get(url, 0) < record.now() - 5]
        print(f"{record.now():7.1f} s  epoch {workload.readers.newest}; acknowledging nothing: {silent}", flush=True)
    workload.finish(gone)
