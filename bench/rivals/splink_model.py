"""Trains Splink 5 on DuckDB by EM, with no labels."""

import logging

import duckdb
import numpy as np
import pyarrow as pa
from splink import DuckDBAPI, Linker, SettingsCreator, block_on

# A larger block is cut at random into pieces of this size, differently for each rule. The pieces
# overlap, so clustering still finds a giant entity, and a hot name costs no 10^10 pairs.
LARGEST_BLOCK = 50
RANDOM_PAIRS = 5e6


def train(records, setup, threads):
    """Takes a table of records, and returns a linker that is ready to predict, and its database."""
    logging.getLogger("splink").setLevel(logging.ERROR)
    connection = duckdb.connect(config={"threads": threads})
    connection.from_arrow(records).create("mentions")
    database = DuckDBAPI(connection)
    linker = Linker(database.register("mentions"), settings(records, setup), log_level=None)
    training = linker.training
    sure_matches = [block_on(block_name(columns)) for columns in setup.sure_matches]
    training.estimate_probability_two_random_records_match(sure_matches, recall=0.6)
    training.estimate_u_using_random_sampling(max_pairs=RANDOM_PAIRS, seed=1)
    for columns in setup.training_blocks:
        training.estimate_parameters_using_expectation_maximisation(
            block_on(*columns, block_name(columns)), estimate_without_term_frequencies=True
        )
    return linker, database


def settings(records, setup):
    empty = {name for name in records.column_names if records[name].null_count == len(records)}
    return SettingsCreator(
        link_type="dedupe_only",
        comparisons=[c for c in setup.comparisons if c["output_column_name"] not in empty],
        blocking_rules_to_generate_predictions=blocking_rules(setup),
        retain_matching_columns=False,
    )


def term_frequency_columns(records, setup):
    comparisons = settings(records, setup).comparisons
    levels = [level for comparison in comparisons for level in comparison["comparison_levels"]]
    return {level["tf_adjustment_column"] for level in levels if "tf_adjustment_column" in level}


def block_name(columns):
    return "block_" + "_".join(columns)


def blocking_rules(setup):
    """Nobody is named twice in one filing."""
    return [f"l.{name} = r.{name} AND l.doc != r.doc" for name in map(block_name, setup.blocks)]


def table(rows, setup):
    """The records, with a column for each block."""
    data = pa.Table.from_pylist(rows)
    for i, field in enumerate(data.schema):
        if pa.types.is_null(field.type):
            data = data.set_column(i, field.name, data[i].cast(pa.string()))
    random = np.random.default_rng(1)
    for columns in dict.fromkeys(setup.blocks + setup.training_blocks + setup.sure_matches):
        frame = data.select(columns).to_pandas()
        block = frame.groupby(list(columns), sort=False).ngroup()
        missing = block.isna().to_numpy()
        block = block.fillna(0).to_numpy(np.int64)
        pieces = -(-np.bincount(block[~missing], minlength=1)[block] // LARGEST_BLOCK)
        piece = random.integers(np.maximum(pieces, 1))
        data = data.append_column(block_name(columns), pa.array(block << 24 | piece, mask=missing))
    return data.append_column("unique_id", pa.array(np.arange(len(rows))))
