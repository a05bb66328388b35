"""A restore gives what a cluster served at that time, or is refused with the cause, whatever fails in S3."""

from pathlib import Path

import pytest
from object_store import WEED, object_store
from random_backups import check_backups


@pytest.mark.skipif(not WEED.exists(), reason="tests/acceptance/install needs micromamba to install SeaweedFS")
def test_a_random_history_is_restored_or_refused(tmp_path: Path) -> None:
    (tmp_path / "s3").mkdir()
    with object_store(tmp_path / "s3") as store:
        check_backups(store, tmp_path, nodes=3, files=3, times=2)
