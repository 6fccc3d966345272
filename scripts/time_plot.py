"""Draws the delivery times of runs on many machines, as SVG."""

import bisect
import math
from html import escape

from timed_run import percentile

LEFT, RIGHT, TOP, BOTTOM = 70, 700, 24, 290
MOST_MS, STEP_MS, DEADLINE_MS = 3000, 10, 1500
# The scale runs from all deliveries to one in a thousand, so that the tail shows.
DECADES = 3
COLOURS = ("#0072b2", "#777777", "#d55e00", "#009e73", "#cc79a7")


def x_of(ms: float) -> float:
    return round(LEFT + (RIGHT - LEFT) * ms / MOST_MS, 1)


def y_of(share: float) -> float:
    return round(TOP - (BOTTOM - TOP) * math.log10(share) / DECADES, 1)


def text(x: float, y: float, words: str, anchor: str = "middle", colour: str = "#222") -> str:
    return f'<text x="{x}" y="{y}" text-anchor="{anchor}" fill="{colour}">{escape(words)}</text>'


def axes() -> list[str]:
    parts = []
    for ms in range(0, MOST_MS + 1, 500):
        stroke = 'stroke="#222" stroke-dasharray="5 4"' if ms == DEADLINE_MS else 'stroke="#e4e4e4"'
        parts += [f'<path d="M{x_of(ms)} {TOP}V{BOTTOM}" {stroke}/>', text(x_of(ms), BOTTOM + 18, f"{ms:,}")]
    for share in (10**-decade for decade in range(DECADES + 1)):
        parts += [f'<path d="M{LEFT} {y_of(share)}H{RIGHT}" stroke="#e4e4e4"/>']
        parts += [text(LEFT - 8, y_of(share) + 4, f"{100 * share:g} %", "end")]
    return [
        *parts,
        f'<circle cx="{x_of(DEADLINE_MS)}" cy="{y_of(0.01)}" r="4" fill="#222"/>',
        text(x_of(DEADLINE_MS) - 10, y_of(0.01) + 18, "the promise", "end"),
        text((LEFT + RIGHT) / 2, BOTTOM + 38, "ms since the publish call"),
        f'<g transform="translate(16 {(TOP + BOTTOM) / 2}) rotate(-90)">{text(0, 0, "deliveries still to come")}</g>',
    ]


def curve(times: list[float], colour: str) -> str:
    """A delivery that never came has an infinite time, and so keeps the curve up."""
    ranked, points = sorted(times), []
    for ms in range(0, MOST_MS + 1, STEP_MS):
        share = 1 - bisect.bisect(ranked, ms) / len(ranked)
        points.append(f"{x_of(ms)},{y_of(max(share, 10**-DECADES))}")
        if share <= 10**-DECADES:
            break
    return f'<polyline points="{" ".join(points)}" fill="none" stroke="{colour}" stroke-width="2"/>'


def svg(series: dict[str, list[list[float]]]) -> str:
    """Each series has a name and the times of one or more runs. The legend gives each run's p99."""
    parts = axes()
    for index, (name, runs) in enumerate(series.items()):
        colour = COLOURS[index % len(COLOURS)]
        p99s = "; ".join(f"{percentile(times, 99):,.0f}" for times in runs)
        parts += [curve(times, colour) for times in runs]
        parts += [text(RIGHT - 8, TOP + 22 + 20 * index, f"{name}: p99 {p99s} ms", "end", colour)]
    size = f'viewBox="0 0 {RIGHT + 30} {BOTTOM + 50}" width="{RIGHT + 30}"'
    head = f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="13">'
    return "\n".join([head, '<rect width="100%" height="100%" fill="#fff"/>', *parts, "</svg>"])
