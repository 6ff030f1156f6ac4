"""A run as one HTML page."""

import re
import statistics
from collections.abc import Iterable
from pathlib import Path

from nearhit.cli.html import figures
from nearhit.cli.html.markup import Html, document, figure, pair, row_of_cards, section, table, tag
from nearhit.cli.html.phases import PHASES
from nearhit.cli.html.sample import CUTS, Sample, find_own, look_at, name_of
from nearhit.errors import NearhitError
from nearhit.recon.job.run_report import RunReport

_WORST = 5
_ON_A_NODE = re.compile(r"[^/]+:/")


def _listed(values: Iterable[object]) -> str:
    return ", ".join(map(str, values)) or "none"


def render(run: RunReport, folder: Path) -> str:
    """`folder` holds the report, and is searched for volumes that have moved with it."""
    title = f"Reconstruction of {Path(run.scan).name or 'a scan'}"
    samples, missing = _look_at_volumes(run, folder)
    return document(
        title,
        _cards(run),
        *(
            tag("p", f"Doubtful: {why}", class_="notice")
            for why in dict.fromkeys(run.doubts.values())
        ),
        *(tag("p", notice, class_="notice") for notice in run.notices),
        *((_weights(run, samples),) if _is_sweep(run, samples) else ()),
        section("Slices", *missing, *_slices(samples)),
        *((_depth(list(samples.values())),) if samples else ()),
        *((_views(run),) if run.residuals else ()),
        *((_shifts(run),) if run.shifts else ()),
        *((_convergence(run), _reuse(run), _saves(run)) if run.iterations else ()),
        _time(run),
        _details(run),
    )


def _cards(run: RunReport) -> Html:
    work = f"{run.iterations} iterations" if run.iterations else "a filtered backprojection"
    cards = [(f"{run.seconds:.1f} s", f"for {work}")]
    if run.misfit is not None:
        text = f"misfit{_first_weight(run)}: the share of the data left unexplained"
        cards.append((f"{run.misfit:.3g}", text))
    if run.noise_misfit is not None:
        cards.append((f"{run.noise_misfit:.3g}", "is the misfit that noise alone would give"))
    return row_of_cards(cards)


def _first_weight(run: RunReport) -> str:
    return f" at {name_of(run.parameters.get('tv_weight'))}" if len(run.volumes) > 1 else ""


def _is_sweep(run: RunReport, samples: dict[str, Sample]) -> bool:
    return len(run.misfits) > 1 or len({each.name for each in samples.values()}) > 1


def _weights(run: RunReport, samples: dict[str, Sample]) -> Html:
    """Each weight's misfit, and the same detail of its volume in one grey scale."""
    misfits = {name_of(weight): f"misfit {misfit:.4g}" for weight, misfit in run.misfits}
    details, parts = {each.name: each.detail for each in samples.values()}, []
    scale = figures.grey_scale(details.values()) if details else (0, 1)
    for name in misfits | details:
        caption = misfits.get(name, "misfit not measured")
        shown = figure(figures.grey(details[name], *scale), caption) if name in details else caption
        parts.append(tag("div", tag("h3", name), shown))
    note = "".join(f"The details show {each.detail_place}. " for each in [*samples.values()][:1])
    note += "A weaker weight tends to fit better, since it also fits the noise."
    return section(
        "TV weights", tag("p", note, class_="aside"), tag("div", *parts, class_="details")
    )


def _look_at_volumes(run: RunReport, folder: Path) -> tuple[dict[str, Sample], list[Html]]:
    """The same parts of each volume, by its path, and a notice for each that can't be read."""
    samples: dict[str, Sample] = {}
    missing, on_nodes = [], []
    for path in run.volumes:
        try:
            with find_own(Path(path), folder, run.job) as volume:
                samples[path] = look_at(volume, next(iter(samples.values()), None))
        except NearhitError as error:
            if _ON_A_NODE.match(path):
                on_nodes.append(path)
            else:
                missing.append(str(error))
    if on_nodes:
        missing.append(f"the nodes hold {len(on_nodes)} of the parts, such as {on_nodes[0]}")
    return samples, [tag("p", f"No slices can be shown: {why}", class_="notice") for why in missing]


def _slices(samples: dict[str, Sample]) -> list[Html]:
    """A sweep's volumes stand side by side, in one grey scale."""
    if not samples:
        return []
    scale = figures.grey_scale(image for each in samples.values() for image in each.slices.values())
    note = f"{next(iter(samples.values())).size}. "
    note += "Black is {:.3g} and white {:.3g}, in attenuation per pixel.".format(*scale)
    is_sweep, parts = len({each.name for each in samples.values()}) > 1, []
    for path, sample in samples.items():
        *slices, cut = (figure(figures.grey(x, *scale), at) for at, x in sample.slices.items())
        if is_sweep:
            content = tag("h3", sample.name), *slices, cut, tag("p", path, class_="aside")
        else:
            if 2 * len(sample.detail) <= len(next(iter(sample.slices.values()))):
                slices.append(figure(figures.grey(sample.detail, *scale), sample.detail_place))
            row = tag("div", *slices, class_="row slices")
            content = tag("h3", path), row, tag("div", cut, class_="cut")
        parts.append(tag("div", *content))
    layout = "row slices sweep" if is_sweep else ""
    return [tag("p", note, class_="aside"), tag("div", *parts, class_=layout)]


def _depth(samples: list[Sample]) -> Html:
    where = f"in {CUTS} cuts through the middle half of the volume"
    density = figures.by_depth({s.name: s.density for s in samples}, "mean attenuation per pixel")
    contrast = figures.by_depth({s.name: s.contrast for s in samples}, "step between voxels (RMS)")
    return section(
        "Depth profile",
        pair(
            figure(density, f"Each slice's density, {where}."),
            figure(contrast, "Each slice's fine structure there. Plain layers have only noise."),
        ),
    )


def _views(run: RunReport) -> Html:
    usual = statistics.median(rms for _, rms in run.residuals)
    caption = (
        "How far each view lies from the volume's projection, in attenuation, estimated from a "
        "sample of it. A view far above its neighbours may have moved or had another beam."
    )
    worst = sorted(run.residuals, key=lambda view: -view[1])[:_WORST]
    rows = [("The median view", f"{usual:.3g}")]
    rows += [(f"Among the worst: {angle:g}°", f"{rms:.3g}") for angle, rms in worst]
    title = f"Each view's residual{_first_weight(run)}"
    return section(title, pair(figure(figures.residuals(run), caption), table(rows)))


def _convergence(run: RunReport) -> Html:
    if not run.change:
        return section("Convergence", tag("p", "The run recorded no steps."))
    caption = f"Each iteration's step over the volume's norm. The last was {run.change[-1]:.2g}."
    return section("Convergence", pair(figure(figures.convergence(run), caption)))


def _shifts(run: RunReport) -> Html:
    caption = "How far each view's image had moved. These shifts were undone."
    return section("The stage", pair(figure(figures.shifts(run), caption)))


def _time(run: RunReport) -> Html:
    rows = [
        (f"{PHASES[name]} ({name})" if name in PHASES else name, f"{seconds:.2f} s")
        for name, seconds in sorted(run.phases.items(), key=lambda phase: -phase[1])
    ]
    return section("Where the time went", table(rows))


def _reuse(run: RunReport) -> Html:
    if not run.cache:
        return section("Reuse", tag("p", "This was an exact solve, without the cache."))
    parts = []
    if any(run.hits):
        caption = "Hits by plane and iteration: green was reused, and grey computed."
        parts.append(figure(figures.hits(run), caption))
    if errors := [audit[-1] for audit in run.audits]:
        caption = (
            "For each iteration, the most that a reused result had changed when it was computed "
            f"again. The median was {statistics.median(errors):.2g}, the most {max(errors):.2g}. "
            "Each is relative to its own plane's result, so it can be large for a faint plane. "
            "It is not the volume's drift, which nearhit compare measures."
        )
        parts.append(figure(figures.audits(run), caption))
    else:
        parts.append(tag("p", "No reused result was computed again."))
    counts = {
        "Lookups": run.lookups,
        "Hits": run.hits_local + run.hits_remote,
        "Near misses: computed, but sent as a difference from a stored entry": run.near_misses,
        "Misses whose answer was applied an iteration late": run.late_answers,
        "Not looked up": run.bypassed,
    }
    cards = [(f"{run.hit_rate:.0%}", "of planes were reused")]
    if run.near_misses:
        cards.append((f"{run.near_miss_rate:.0%}", "were near misses, sent as small differences"))
    return section(
        "Reuse",
        row_of_cards(cards),
        pair(*parts),
        table((k, f"{n:,}") for k, n in counts.items()),
    )


def _saves(run: RunReport) -> Html:
    rows = [("Saved iterations", _listed(run.saved)), ("Resumed from", _listed(run.resumed_from))]
    if run.save_seconds:
        rows.append(
            ("A save took, in the background", f"{statistics.mean(run.save_seconds):.2g} s")
        )
    rows += [(f"Recovery from iteration {each.iteration}", each.reason) for each in run.recoveries]
    parts = [table(rows)]
    if run.iteration_seconds:
        parts.insert(0, figure(figures.timeline(run), "The time of each iteration."))
    return section("Saves and recoveries", pair(*parts))


def _details(run: RunReport) -> Html:
    facts = {
        "Scan": run.scan,
        "Job": run.job,
        "Nodes": run.nodes,
        "Repaired pixels": f"{run.repaired_pixels:,}",
        "Peak memory of a worker": f"{run.peak_memory / 1e6:,.0f} MB",
        "Sent between workers": f"{run.bytes_sent / 1e6:,.0f} MB",
    }
    if run.idle is not None:
        facts["Core time left unused by the iterations"] = f"{run.idle:.0%}"
    hidden = "job", "compared"
    parameters = [(k, v) for k, v in run.parameters.items() if v is not None and k not in hidden]
    return section("The run and its parameters", pair(table(facts.items()), table(parameters)))
