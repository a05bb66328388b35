"""What the status says of the data that ZooKeeper's voters hold."""

import http.client
import json

from .api import request


def compare_trees(api, url):
    """Records the voters' digests. Whether each voter had one, and all the same; `coref serve` has no voters."""
    try:
        response, body = request(url, "/v1/status", api.token, timeout=5)
    except (OSError, http.client.HTTPException):
        return False
    if response.status != 200:
        return False
    if "storage" not in (status := json.loads(body)):
        return True
    storage = status["storage"] or {}
    if not (trees := storage.get("trees")):
        return False
    api.record.add("trees", **trees, end=api.record.now())
    return trees["digests"].keys() >= set(storage["voters"]) and len(set(trees["digests"].values())) == 1
