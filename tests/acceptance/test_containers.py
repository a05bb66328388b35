"""The Dockerfile and the Kubernetes manifests, as far as they can be tested without running a container."""

import random
import secrets
import ssl
import subprocess
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import urlopen

import kubernetes_validate
import pytest
import yaml
from running import ENVIRONMENT, LAUNCHER, ROOT, coref, eventually

MANIFESTS = list(yaml.safe_load_all((ROOT / "deploy/kubernetes.yml").read_text()))
NODES = next(manifest for manifest in MANIFESTS if manifest["kind"] == "StatefulSet")
CONTAINER = NODES["spec"]["template"]["spec"]["containers"][0]


@pytest.mark.parametrize("version", ["1.30", "1.37"])
def test_the_manifests_fit_the_schemas_of_kubernetes(version: str) -> None:
    for manifest in MANIFESTS:
        kubernetes_validate.validate(manifest, version, strict=True)
    with pytest.raises(kubernetes_validate.ValidationError):
        kubernetes_validate.validate(NODES | {"spec": NODES["spec"] | {"replica": 5}}, version, strict=True)


def test_the_manifests_name_the_image_of_this_release() -> None:
    assert CONTAINER["image"] == ":".join(coref("--version").stdout.split())


def test_a_node_starts_with_the_arguments_and_the_files_of_a_pod(tmp_path: Path) -> None:
    network = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
    line = " ".join(CONTAINER["args"]).replace("$(POD)", "coref-0")
    for pod in range(NODES["spec"]["replicas"]):
        line = line.replace(f"coref-{pod}.{NODES['spec']['serviceName']}", f"{network}.{pod + 1}")
    assert "coref-nodes" not in line
    for mount in CONTAINER["volumeMounts"]:
        (tmp_path / mount["mountPath"].lstrip("/")).mkdir(parents=True)
    line = line.replace("=/", f"={tmp_path}/")
    secret, https = tmp_path / "etc/coref/secret/secret", tmp_path / "etc/coref/https"
    secret.write_text(secrets.token_hex(32))
    secret.chmod(0o440)
    request = f"req -x509 -newkey rsa:2048 -nodes -subj /CN=coref -addext subjectAltName=IP:{network}.1"
    subprocess.run(["openssl", *request.split(), "-keyout", "tls.key", "-out", "tls.crt"], cwd=https, check=True)

    def probe() -> int | None:
        assert node.poll() is None
        url = f"https://{network}.1:{CONTAINER['ports'][0]['containerPort']}"
        trusted = ssl.create_default_context(cafile=https / "tls.crt")
        try:
            with urlopen(url + CONTAINER["readinessProbe"]["httpGet"]["path"], context=trusted, timeout=30) as answer:
                return answer.status
        except HTTPError as refusal:
            return refusal.status
        except OSError:
            return None

    with subprocess.Popen([LAUNCHER, *line.split()], env=ENVIRONMENT) as node:
        try:
            eventually(lambda: probe() == 503)  # Its cluster has yet to be founded.
        finally:
            node.terminate()
