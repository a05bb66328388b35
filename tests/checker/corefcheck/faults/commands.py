"""`coref`'s commands, as an operator runs them against the cluster."""

import os
import subprocess


def start(injector, *arguments):
    with _open_log(injector) as log:
        return _start(injector, arguments, log)


def run_for(injector, seconds, *arguments):
    """Kills the command after so long. Returns its exit code and its standard error."""
    with _start(injector, arguments, subprocess.PIPE) as process, _open_log(injector) as log:
        try:
            complaint = process.communicate(timeout=seconds)[1]
        except subprocess.TimeoutExpired:
            process.kill()
            complaint = process.communicate()[1]
        log.write(complaint)
    return process.returncode, complaint


def _start(injector, arguments, stderr):
    command = [*injector.cluster.coref, *map(str, arguments)]
    environment = {**os.environ, "COREF_TOKEN": injector.cluster.token, "COREF_URL": urls(injector)}
    return subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, stderr=stderr, text=True)


def _open_log(injector):
    return open(injector.cluster.folder / "logs" / "commands.log", "a")


def output(injector, *arguments):
    """What the command printed, and a line end; or None if it failed, or did not end."""
    with start(injector, *arguments) as process:
        try:
            printed = process.communicate(timeout=injector.timeout)[0]
        except subprocess.TimeoutExpired:
            process.kill()
            return None
    return printed + "\n" if process.returncode == 0 else None


def urls(injector):
    return ",".join(node.url for node in injector.cluster.nodes)
