# The corrupt model of a retained epoch answered 503 for good

- **Showed:** As [with a lost model](repaired-model-stays-unreadable.md), but the file was still there, with a flipped byte.
- **Cause:** The gateway asked whether the store had the file, and `serve` answered from its listing.
- **Fix:** It answers no for a file that it has found corrupt, be that a model or a segment. So the epoch gets a 410.
- **Test:** The case. It was not tried on a cluster.
