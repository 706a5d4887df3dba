#!/usr/bin/env python3
"""Plots a benchmark's throughput and p99, second by second, as SVG on standard output.

    scripts/plot.py calm.json faults.json --mark 30:silent --mark 60:slow > faults.svg

Each file's last line is the JSON of `ledgerline bench --json` or `ledgerline bench-merge --json`.
"""

import argparse
import json
import math
from collections.abc import Callable, Iterator, Sequence
from html import escape
from pathlib import Path
from typing import Any

Labelled = tuple[float, str]
Scale = Callable[[float], float]

WIDTH, HEIGHT, LEFT, RIGHT, PANEL = 900, 560, 70, 870, 200
SAVED_TOP, P99_TOP = 60, 320
COLOURS = ["#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9"]

# A latency beyond this, which includes that of what was never saved, is drawn at it.
HIGHEST_MS = 10_000
P99_TICKS = [(1, "1 ms"), (10, "10 ms"), (100, "100 ms"), (1_000, "1 s"), (HIGHEST_MS, "≥ 10 s")]


def text(x: float, y: float, words: str, anchor: str = "start", colour: str = "#222") -> str:
    place = f'x="{x:.1f}" y="{y:.1f}" text-anchor="{anchor}"'
    return f'<text {place} fill="{colour}">{escape(words)}</text>'


def line(points: list[tuple[float, float]], colour: str, width: float = 1) -> str:
    path = " ".join(f"{x:.1f},{y:.1f}" for x, y in points)
    return f'<polyline points="{path}" fill="none" stroke="{colour}" stroke-width="{width}"/>'


def round_ticks(highest: float, most: int) -> range:
    """Whole, round numbers from 0 to at least `highest`, in no more than `most` steps."""
    least_step = max(highest / most, 1)
    power = 10 ** math.floor(math.log10(least_step))
    step = next(power * factor for factor in (1, 2, 5, 10) if power * factor >= least_step)
    return range(0, max(math.ceil(highest), 1) + step, step)


def panel(
    top: int,
    title: str,
    ticks: Sequence[Labelled],
    share_of_height: Scale,
    series: list[list[float]],
    x_of: Scale,
) -> Iterator[str]:
    def y_of(value: float) -> float:
        return top + PANEL * (1 - share_of_height(value))

    yield text(LEFT, top - 20, title)
    for value, label in ticks:
        yield line([(LEFT, y_of(value)), (RIGHT, y_of(value))], "#ddd")
        yield text(LEFT - 8, y_of(value) + 4, label, "end")
    for values, colour in zip(series, COLOURS, strict=False):
        points = [(x_of(second + 0.5), y_of(value)) for second, value in enumerate(values)]
        yield line(points, colour, 1.8)


def plot(names: list[str], reports: list[dict[str, Any]], marks: list[Labelled]) -> Iterator[str]:
    p99s = [report["p99_ms_each_second"] for report in reports]
    # What is saved after the load has ended would look like a collapse.
    saved = [
        report["saved_each_second"][: len(p99)] for report, p99 in zip(reports, p99s, strict=True)
    ]
    seconds = round_ticks(max(map(len, p99s)), 15)
    rates = round_ticks(max(map(max, saved)), 5)

    def x_of(second: float) -> float:
        return LEFT + (RIGHT - LEFT) * second / seconds[-1]

    def on_log_scale(ms: float) -> float:
        return math.log(min(max(ms, 1), HIGHEST_MS), HIGHEST_MS)

    yield f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}"'
    yield ' font-family="sans-serif" font-size="13"><rect width="100%" height="100%" fill="white"/>'
    for second, label in marks:
        yield line([(x_of(second), SAVED_TOP - 14), (x_of(second), P99_TOP + PANEL)], "#bbb")
        yield text(x_of(second) + 4, SAVED_TOP - 4, label, colour="#666")
    ticks = [(rate, f"{rate:,}") for rate in rates]
    yield from panel(SAVED_TOP, "Saved each second", ticks, lambda n: n / rates[-1], saved, x_of)
    yield from panel(P99_TOP, "p99 of those due each second", P99_TICKS, on_log_scale, p99s, x_of)
    for second in seconds:
        yield text(x_of(second), P99_TOP + PANEL + 22, f"{second} s", "middle")
    for place, (name, colour) in enumerate(zip(names, COLOURS, strict=False)):
        yield text(LEFT + 135 * place, 18, f"— {name}", colour=colour)
    yield "</svg>"


def mark(argument: str) -> Labelled:
    second, _, label = argument.partition(":")
    return float(second), label


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("results", nargs="+", type=Path)
    parser.add_argument("--mark", action="append", default=[], type=mark, metavar="SECOND:LABEL")
    arguments = parser.parse_args()
    if len(arguments.results) > len(COLOURS):
        parser.error(f"at most {len(COLOURS)} runs fit in one plot")
    try:
        reports = [json.loads(path.read_text().splitlines()[-1]) for path in arguments.results]
    except (OSError, ValueError, IndexError) as error:
        parser.error(f"cannot read the results: {error}")
    faults = [(fault["at_s"], fault["kind"]) for report in reports for fault in report["faults"]]
    names = [path.stem for path in arguments.results]
    print("\n".join(plot(names, reports, arguments.mark + faults)))


if __name__ == "__main__":
    main()
