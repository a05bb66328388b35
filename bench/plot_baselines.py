"""Plots what bench/baselines measured: score and F1 against time, acceptance against temperature."""

import sys
from pathlib import Path

import matplotlib.pyplot as plt
import pandas as pd
from matplotlib.ticker import LogLocator


def plot(folder: Path) -> None:
    rounds = pd.read_csv(folder / "baselines.csv")
    rounds["share"] = rounds.score / rounds.score.max()
    figure, (score, f1, acceptance) = plt.subplots(1, 3, figsize=(14, 4.6), layout="constrained")
    for name, run in rounds.groupby("baseline", sort=False):
        style = {"marker": ".", "label": name.replace("_", " ")}
        if name == "standard":
            style |= {"color": "black", "linewidth": 2.5, "zorder": 3}
        score.plot(run.cpu_s, run.share, **style)
        f1.plot(run.cpu_s, run.f1, **style)
    score.set(xscale="log", xlabel="CPU seconds", ylabel="share of the best score")
    f1.set(xscale="log", xlabel="CPU seconds", ylabel="B-cubed F1")
    for axes in (score, f1):
        axes.xaxis.set_major_locator(LogLocator(subs=(1, 2, 5)))
        axes.xaxis.set_major_formatter("{x:g}")
        axes.minorticks_off()
    figure.legend(*score.get_legend_handles_labels(), loc="outside upper center", ncols=5)

    sampled = pd.read_csv(folder / "acceptance.csv")
    acceptance.loglog(sampled.temperature, sampled.acceptance, marker="o", color="black")
    acceptance.set(xlabel="temperature, nats", ylabel="share of visits that end in a move")
    for axes in (score, f1, acceptance):
        axes.grid(alpha=0.3)
    figure.savefig(folder / "baselines.png", dpi=100)


if __name__ == "__main__":
    plot(Path(sys.argv[1]))
