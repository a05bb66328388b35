"""A real S3 server on loopback: SeaweedFS, which checks the requests' signatures."""

import json
import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from unittest.mock import patch

from pyarrow import fs
from running import ENVIRONMENT, ROOT, eventually, free_port, is_listening

WEED = ROOT / "tests/acceptance/target/seaweedfs/bin/weed"


@contextmanager
def object_store(folder: Path) -> Iterator["fs.S3FileSystem"]:
    """Has the bucket `filings`. Meanwhile the environment leads every AWS SDK there, and nowhere else."""
    ports = {
        f"{part}.port{kind}": free_port() for part in ("master", "volume", "filer", "s3") for kind in ("", ".grpc")
    }
    environment = {
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_ENDPOINT_URL_S3": f"http://127.0.0.1:{ports['s3.port']}",
        "AWS_REGION": "us-east-1",
        "AWS_ACCESS_KEY_ID": "feed",
        "AWS_SECRET_ACCESS_KEY": "right",
        "AWS_SESSION_TOKEN": "",
        "AWS_CONFIG_FILE": str(folder / "none"),
        "AWS_SHARED_CREDENTIALS_FILE": str(folder / "none"),
    }
    identity = {"name": "feed", "credentials": [{"accessKey": "feed", "secretKey": "right"}], "actions": ["Admin"]}
    (folder / "s3.json").write_text(json.dumps({"identities": [identity]}))
    command = [
        str(WEED),
        "server",
        "-s3",
        "-ip=127.0.0.1",
        f"-dir={folder}",
        "-s3.config=s3.json",
        "-s3.port.iceberg=0",
    ]
    command += ["-master.telemetry=false", "-master.raftHashicorp", "-volume.max=50", "-volume.minFreeSpace=0"]
    command += ["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]
    command += [f"-{name}={port}" for name, port in ports.items()]
    with (
        patch.dict(os.environ, environment),
        patch.dict(ENVIRONMENT, environment),
        subprocess.Popen(command, cwd=folder) as weed,
    ):
        try:
            eventually(lambda: is_listening(weed, ports["s3.port"]))
            store = fs.S3FileSystem(
                access_key="feed",
                secret_key="right",
                region="us-east-1",
                endpoint_override=environment["AWS_ENDPOINT_URL_S3"],
                allow_bucket_creation=True,
                request_timeout=120,
                retry_strategy=fs.AwsStandardS3RetryStrategy(max_attempts=10),
            )
            store.create_dir("filings")
            yield store
        finally:
            weed.kill()
