"""Draws speed-up against drift from the tables in `docs/performance/`, beside published points."""

from pathlib import Path

from matplotlib.figure import Figure

PAGES = Path(__file__).parent.parent / "docs" / "performance"
PUBLISHED = [(0.691, 2.10), (0.901, 1.51), (0.946, 1.26), (0.973, 1.06)]
"""Accuracy and speed-up of mLR (Ma et al., SC25)."""


def tables(page):
    """For each table with a ratio and a drift, its rows' drift in percent and ratio."""
    for block in (PAGES / page).read_text().split("\n\n"):
        rows = [[cell.strip() for cell in line.split("|")[1:-1]] for line in block.splitlines()]
        if rows and "Ratio" in rows[0]:
            ratio = rows[0].index("Ratio")
            yield [
                (float(r[-1].split(",")[0].rstrip("%")), float(each))
                for r in rows[2:]
                for each in r[ratio].split(" and ")
                if each
            ]


def main():
    figure = Figure(figsize=(6.5, 4), layout="constrained")
    axes = figure.subplots()
    names = ["imitation machines", "one machine", "separate machines"]
    for name, points in zip(names, [*tables("README.md"), *tables("machines.md")], strict=True):
        axes.scatter(*zip(*points, strict=True), label=name)
    published = [(100 * (1 - accuracy), ratio) for accuracy, ratio in PUBLISHED]
    axes.plot(*zip(*published, strict=True), "s--", color="gray", label="mLR, as published")
    axes.axvline(1, color="black", linewidth=0.8, label="drift limit")
    axes.set(xscale="log", xlabel="Drift, %", ylabel="Speed-up over the exact solve")
    axes.set_ylim(bottom=0)
    axes.legend(loc="upper right")
    figure.savefig(PAGES / "speed-up-against-drift.png", dpi=100)


if __name__ == "__main__":
    main()
