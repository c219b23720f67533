#!/usr/bin/env python3
"""Draws journal/wait-against-load.svg from the CSV file beside it."""
import csv
import itertools
import pathlib

DATA = pathlib.Path(__file__).resolve().parents[2] / "journal" / "wait-against-load.csv"
COLOURS = ["#b3261e", "#1f6fb2", "#2e7d32"]


def x(offered):
    return 70 + int(offered) * 600 / 40_000


def y(millis):
    return 330 - int(millis) * 300 / 3_500


def text(at_x, at_y, words, anchor="middle", colour="#222"):
    return f'<text x="{at_x:.0f}" y="{at_y:.0f}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


rows = list(csv.DictReader(DATA.open()))
colours = dict(zip(dict.fromkeys(row["commit"] for row in rows), COLOURS))
parts = ['<rect width="700" height="380" fill="white"/>']
for millis in range(0, 3_501, 500):
    stroke = "#555" if millis in (0, 1_000) else "#ddd"
    parts.append(f'<path d="M70 {y(millis):.0f}H670" stroke="{stroke}"/>')
    parts.append(text(62, y(millis) + 4, f"{millis:,}", "end"))
parts += [text(x(offered), 348, f"{offered:,}") for offered in range(0, 40_001, 5_000)]
parts += [text(370, 370, "Trades offered a second"), text(10, 18, "p99 wait, ms", "start")]
for (commit, _), run in itertools.groupby(rows, lambda row: (row["commit"], row["run"])):
    points = " ".join(f'{x(row["offered"]):.0f},{y(row["p99_ms"]):.0f}' for row in run)
    parts.append(f'<polyline points="{points}" fill="none" stroke="{colours[commit]}" stroke-width="2"/>')
for place, (commit, colour) in enumerate(colours.items()):
    parts.append(text(85, 50 + 16 * place, f"commit {commit}", "start", colour))
DATA.with_suffix(".svg").write_text(
    '<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 700 380" font-family="sans-serif" font-size="12">\n'
    + "\n".join(parts)
    + "\n</svg>\n"
)
