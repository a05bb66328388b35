# A delta moves a relation out of an erasure (open in part)

**Found by** the testers' report on rights.

**How it showed.** A deleted party's ownership, whose role named her, moved to the company's mention, and outlasted her erasure.

**Cause.** A delta leaves the relations as a whole load would, and nothing notes where one came from.

**Fix.** `erase --wait` now names each mention with a relation to the erased id, which can then be moved to a new id without it. The erasure still does not remove the relation by itself. Leaving it in the withdrawn body lost: the company would be shown as having no owner. Stripping it on erasure would rewrite a body on another shard, which no stage does.

**Test.** `eraser-is-shown-unserved-bodies` for the steps. `delta-moves-a-relation-out-of-an-erasure` is expected to fail.
