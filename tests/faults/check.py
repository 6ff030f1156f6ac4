"""Check a history against the promises: `python -m tests.faults.check HISTORY`."""

import argparse
import sys
from collections import Counter

from tests.faults import check_cache, check_saves
from tests.faults.history import Reader, Violation


def check(history):
    """The violations, and counts of what was checked."""
    figures = Counter()
    found = [
        *check_saves.check(history, figures, history.skew),
        *check_cache.check(history, figures),
    ]
    found += [Violation("clocks", f"{host} was not measured") for host in history.unmeasured()]
    return found, figures


def summary(violations, each=3):
    lines = []
    for rule, count in Counter(violation.rule for violation in violations).items():
        lines.append(f"  broken: {rule} ({count})")
        lines += [f"    {v.evidence}" for v in violations if v.rule == rule][:each]
    return "\n".join(lines)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", help="searched for *.jsonl, subfolders included")
    options = parser.parse_args()
    history = Reader(options.folder).refresh()
    violations, figures = check(history)
    figures["clients"] = len(history.of("load started"))
    figures["clients that ran to the end"] = len(history.of("load ended"))
    for name, figure in figures.items():
        print(f"{figure:>12,} {name}")
    if not figures["lookups"] and not figures["commits"]:
        sys.exit(f"{options.folder} records no lookup and no commit")
    print(summary(violations) or "no promise was broken")
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()
