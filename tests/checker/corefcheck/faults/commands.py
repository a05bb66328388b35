"""`coref`'s commands, as an operator runs them against the cluster."""

import os
import subprocess


def start(injector, *arguments):
    with open(injector.cluster.folder / "logs" / "commands.log", "a") as log:
        command = [*injector.cluster.coref, *map(str, arguments)]
        environment = {**os.environ, "COREF_TOKEN": injector.cluster.token, "COREF_URL": urls(injector)}
        return subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, stderr=log, text=True)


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
