"""Gives Splink the threshold that the truth says is best, which no user could."""

import numpy as np
from scipy.sparse import coo_matrix
from scipy.sparse.csgraph import connected_components, minimum_spanning_tree

THRESHOLDS = range(-8, 61)


def read_truth(corpus):
    with open(corpus / "truth.tsv", encoding="utf-8") as lines:
        return dict(line.split("\t") for line in lines)


def best_clusters(ids, pairs, truth):
    """Returns the match weight with the best B-cubed F1, and each row's cluster at it."""
    true = np.unique([truth[mention] for mention in ids], return_inverse=True)[1]
    left, right, weight = pairs
    # The heaviest spanning forest has the same components as all the pairs, at every threshold.
    top = THRESHOLDS[-1] + 2
    cost = top - np.minimum(weight, top - 1)
    forest = minimum_spanning_tree(coo_matrix((cost, (left, right)), shape=(len(ids), len(ids))))

    def clusters(threshold):
        kept = forest.copy()
        kept.data[kept.data > top - threshold] = 0
        kept.eliminate_zeros()
        return connected_components(kept, directed=False)[1].astype(np.int64)

    best = max(THRESHOLDS, key=lambda threshold: b_cubed_f1(true, clusters(threshold)))
    return best, clusters(best)


def b_cubed_f1(true, predicted):
    _, overlap, sizes = np.unique(true << 32 | predicted, return_inverse=True, return_counts=True)
    precision = np.mean(sizes[overlap] / np.bincount(predicted)[predicted])
    recall = np.mean(sizes[overlap] / np.bincount(true)[true])
    return 2 * precision * recall / (precision + recall)
