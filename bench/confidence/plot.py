#!/usr/bin/env python3
"""Plots the calibration that Measure.java has printed: plot.py RESULTS.txt OUT.svg"""

import sys
from collections import defaultdict
from pathlib import Path

LEAST_MENTIONS = 100
COLOURS = ["#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000000", "#999999"]


def place(stated: float, right: float) -> tuple[int, int]:
    return round(60 + (stated - 0.4) * 600), round(380 - (right - 0.4) * 600)


def bands(results: Path) -> dict[str, list[tuple[int, int]]]:
    points = defaultdict(list)
    for line in results.read_text().splitlines():
        match line.split():
            case [name, "band", _, "count", count, "stated", stated, "right", right] if int(count) >= LEAST_MENTIONS:
                points[name].append(place(float(stated), float(right)))
    return points


def axes() -> list[str]:
    parts = ['<rect width="600" height="430" fill="white"/>']
    for tenths in range(4, 11):
        x, y = place(tenths / 10, tenths / 10)
        parts += [
            f'<path d="M{x} 20V380M60 {y}H420" stroke="#e4e4e4"/>',
            f'<text x="{x - 9}" y="398">{tenths / 10}</text><text x="34" y="{y + 4}">{tenths / 10}</text>',
        ]
    return [
        *parts,
        '<path d="M60 380L420 20" stroke="#777" stroke-dasharray="4"/>',
        '<text x="185" y="420">stated confidence</text>',
        '<text transform="translate(18 290) rotate(-90)">share of mentions that are right</text>',
    ]


def main(results: Path, out: Path) -> None:
    parts = axes()
    for number, (name, points) in enumerate(bands(results).items()):
        colour = COLOURS[number % len(COLOURS)]
        line = " ".join(f"{x},{y}" for x, y in points)
        parts.append(f'<polyline points="{line}" fill="none" stroke="{colour}"/>')
        parts += [f'<circle cx="{x}" cy="{y}" r="3" fill="{colour}"/>' for x, y in points]
        parts.append(f'<text x="440" y="{40 + 20 * number}" fill="{colour}">{name}</text>')
    head = '<svg xmlns="http://www.w3.org/2000/svg" width="600" height="430" font-family="sans-serif" font-size="13">'
    out.write_text("\n".join([head, *parts, "</svg>\n"]))


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(Path(sys.argv[1]), Path(sys.argv[2]))
