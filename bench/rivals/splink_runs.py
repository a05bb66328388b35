"""The two timed uses of Splink. Each returns an assignment and its cost.

The search for the best threshold is never on the clock.
"""

import numpy as np
from scipy.sparse import coo_matrix
from scipy.sparse.csgraph import connected_components

from . import hindsight, records, splink_model
from .cost import Cost
from .splink_settings import COMPANIES, PEOPLE


def from_scratch(corpus, threads):
    cost = Cost()
    scored = []
    for rows, setup in zip(records.read([corpus / "base.ndjson"]), [PEOPLE, COMPANIES]):
        linker, _ = splink_model.train(splink_model.table(rows, setup), setup, threads)
        pairs = linker.inference.predict(threshold_match_weight=hindsight.THRESHOLDS[0])
        # Timed at a usual threshold; the answer comes from the best one.
        linker.clustering.cluster_pairwise_predictions_at_threshold(pairs, 0.95)
        scored.append(([row["id"] for row in rows], weights(pairs)))
    report = cost.report()

    truth = hindsight.read_truth(corpus)
    assignment = []
    for kind, (ids, pairs) in enumerate(scored):
        assignment += label(kind, ids, hindsight.best_clusters(ids, pairs, truth)[1])
    return assignment, report


def add_day(corpus, threads):
    """Scores the day against the base and itself, and joins the clusters that its pairs connect.

    This flatters Splink. Off the clock are the model, the base's clusters, and tables that already
    hold the day's block keys and term frequencies. Nothing is saved, and nothing is split.
    """
    day = corpus / "day1.ndjson"
    cleaning = Cost()
    new_counts = [len(rows) for rows in records.read([day])]
    report = cleaning.report()

    truth = hindsight.read_truth(corpus)
    everything = records.read([corpus / "base.ndjson", day])
    assignment = []
    for kind, (rows, setup, new) in enumerate(zip(everything, [PEOPLE, COMPANIES], new_counts)):
        ids, old = [row["id"] for row in rows], len(rows) - new
        table = splink_model.table(rows, setup)
        linker, database = splink_model.train(table, setup, threads)
        pairs = weights(linker.inference.predict(threshold_match_weight=hindsight.THRESHOLDS[0]))
        in_base = np.maximum(pairs[0], pairs[1]) < old
        threshold, clusters = hindsight.best_clusters(ids[:old], [c[in_base] for c in pairs], truth)
        for column in splink_model.term_frequency_columns(table, setup):
            linker.table_management.compute_tf_table(column)

        matching = Cost()
        sides = database.register("mentions"), database.register(table.slice(old))
        found = linker.inference.predict_between(*sides, threshold_match_weight=threshold)
        clusters = join(np.concatenate([clusters, np.arange(old, len(ids))]), weights(found))
        spent = matching.report()

        report = spent | {key: report[key] + spent[key] for key in ["cpu_s", "wall_s"]}
        assignment += label(kind, ids, clusters)
    return assignment, report


def join(clusters, pairs):
    left, right, _ = pairs
    shape = (len(clusters), len(clusters))
    graph = coo_matrix((np.ones(len(left)), (clusters[left], clusters[right])), shape=shape)
    return connected_components(graph, directed=False)[1][clusters]


def weights(pairs):
    """The row numbers and the match weight of each pair, as three arrays."""
    columns = pairs.as_duckdbpyrelation().select("unique_id_l, unique_id_r, match_weight")
    return tuple(columns.fetchnumpy().values())


def label(kind, ids, clusters):
    return [(mention, f"{kind}-{cluster}") for mention, cluster in zip(ids, clusters)]
