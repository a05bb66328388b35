"""`coref backup` and `coref restore`, with a folder and with a real S3 server."""

import os
import shutil
from datetime import UTC, datetime, timedelta
from pathlib import Path
from unittest.mock import patch

import pytest
from coref import BackupFailed, Client, Erased, Mention
from object_store import WEED, object_store
from running import ENVIRONMENT, eventually, started, unreachable_url

needs_s3 = pytest.mark.skipif(
    not WEED.exists(), reason="tests/acceptance/install needs micromamba to install SeaweedFS"
)


@pytest.fixture(scope="module")
def store(tmp_path_factory: pytest.TempPathFactory):
    with object_store(tmp_path_factory.mktemp("s3")) as running:
        yield running


def people(first: int, end: int) -> list[Mention]:
    return [Mention(f"m{i}", "person", f"{'Ann Bo Cy'.split()[i % 3]} Lee{i % 17}") for i in range(first, end)]


@needs_s3
def test_a_backup_in_s3_outlives_every_node_and_follows_a_purge(request, store, tmp_path: Path) -> None:
    nodes, target = request.config.getoption("--nodes"), "s3://filings/nightly backups/é"
    with started(tmp_path / "old", nodes) as old:
        client = Client(old.url, old.token, retry_for=300)
        client.ingest(people(0, 100), wait=True)
        assert "100 mentions" in old.run("backup", "--to", target + "/").stdout
        old.run("user", "set", "ana", "read,export")
        token = old.run("token", "create", "ana").stdout.strip()
        [first] = client.backups()
        manifest = f"{target.removeprefix('s3://')}/manifests/{first.newest.epoch}"
        assert store.get_file_info(manifest).is_file
        client.erase("m5")
        old.run("purge", "--wait")
        eventually(lambda: not store.get_file_info(manifest).is_file)
        assignments, score = dict(client.assignments()), client.snapshot().score
    shutil.rmtree(tmp_path / "old")

    with started(tmp_path / "new", nodes) as new:
        assert "another service" in new.run("backup", "--to", target, expect=2).stderr
        assert "no bucket" in new.run("backup", "--to", "s3://mistyped/x", expect=2).stderr
        assert "99 mentions" in new.run("restore", target).stdout
        Client(new.url, new.token, retry_for=300).confirm_tokens()
        ana = Client(new.url, token, retry_for=300)
        assert (dict(ana.assignments()), ana.snapshot().score) == (assignments, score)
        with pytest.raises(Erased):
            ana.mention("m5")


@needs_s3
@pytest.mark.parametrize("variable", ["AWS_SECRET_ACCESS_KEY", "AWS_ENDPOINT_URL_S3"])
def test_a_store_that_refuses_or_is_away_fails_the_command(store, tmp_path: Path, variable: str) -> None:
    with unreachable_url() as nowhere:
        wrong = {"AWS_SECRET_ACCESS_KEY": "hunter2", "AWS_ENDPOINT_URL_S3": nowhere}
        with patch.dict(ENVIRONMENT, {variable: wrong[variable]}), started(tmp_path) as service:
            said = service.run("backup", "--to", "s3://filings/refused", expect=1).stderr
    assert "No backup was made" in said
    assert "hunter2" not in said


def test_python_backs_up_to_a_folder_and_restores_to_a_time(request, tmp_path: Path) -> None:
    nodes, target = request.config.getoption("--nodes"), os.path.relpath(tmp_path / "backup")
    with started(tmp_path / "old", nodes) as old:
        client = Client(old.url, old.token, retry_for=300)
        client.ingest(people(0, 100), wait=True)
        assert client.backup(target, keep=timedelta(days=2)).mentions == 100
        client.ingest(people(100, 110), wait=True)
        moment = datetime.now(UTC)
        client.ingest(people(110, 120), wait=True)
        assert "every 3600 s" in old.run("backup", "--to", target, "--every", "1h").stdout
        assert [(it.keep.days, it.newest.mentions) for it in client.backups()] == [(2, 120)]
        client.forget_backup(target)
        assert old.run("backup", "--list").stdout == ""

    with started(tmp_path / "new", nodes) as new:
        client = Client(new.url, new.token, retry_for=300)
        with pytest.raises(BackupFailed, match="another service"):
            client.backup(target)
        assert "with its zone" in new.run("restore", target, "--time", "2027-01-08 18:00", expect=2).stderr
        assert client.restore(target, at=moment).mentions == 110
