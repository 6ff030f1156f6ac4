"""A run as one HTML page, with no script and nothing to fetch."""

import base64
import re
import statistics
from collections.abc import Iterable
from contextlib import ExitStack
from html import escape
from pathlib import Path

from nearhit.cli.html import figures
from nearhit.cli.html.phases import PHASES
from nearhit.cli.html.sample import CUTS, Sample, look_at
from nearhit.errors import NearhitError
from nearhit.recon.job.run_report import RunReport
from nearhit.scans.volumes.reading import Volume, open_volume

_WORST = 5
_ON_A_NODE = re.compile(r"[^/]+:/")
_POLICY = "default-src 'none'; img-src data:; style-src 'unsafe-inline'"
_STYLE = """
body { font: 16px/1.45 system-ui, sans-serif; color: #1d2329; background: #fff;
       max-width: 70rem; margin: 2rem auto; padding: 0 1rem; overflow-wrap: anywhere }
h2 { margin-top: 2.2rem; border-bottom: 1px solid #d8dce0 }
h3 { font-size: 1rem; margin-bottom: .4rem }
.row { display: grid; gap: 1.2rem; grid-template-columns: repeat(auto-fit, minmax(var(--w), 1fr)) }
.cards { --w: 10rem } .slices { --w: 15rem } .pair { --w: min(24rem, 100%); align-items: start }
.pair > :only-child { max-width: 35rem }
.cards p { background: #f1f4f7; border-radius: .4rem; padding: .7rem 1rem; margin: 0 }
.cards { margin-bottom: 1rem } .sweep figure { margin-bottom: .8rem }
.cards b { display: block; font-size: 1.6rem }
figure { margin: 0 } figure img { width: 100%; display: block }
.slices img, .cut img { image-rendering: pixelated; max-height: 30rem; object-fit: contain;
                        object-position: left }
.cut { margin-top: 1rem } figcaption, .aside { color: #55606b; font-size: .9rem }
.notice { background: #fff4d6; padding: .6rem 1rem; border-radius: .4rem }
table { border-collapse: collapse; width: 100% }
th, td { text-align: left; vertical-align: top; padding: .25rem 1rem .25rem 0;
         border-bottom: 1px solid #eceef1 }
th { font-weight: 500; width: 45% }
"""


class _Html(str):
    """Markup made here. Any other string is text, and is escaped on its way into a tag."""


def _tag(name: str, *content: object, **attributes: str) -> _Html:
    inside = "".join(part if isinstance(part, _Html) else escape(str(part)) for part in content)
    marks = "".join(f' {key.rstrip("_")}="{escape(value)}"' for key, value in attributes.items())
    return _Html(f"<img{marks}>" if name == "img" else f"<{name}{marks}>{inside}</{name}>\n")


def _figure(png: bytes, caption: str) -> _Html:
    source = "data:image/png;base64," + base64.b64encode(png).decode()
    return _tag("figure", _tag("img", src=source, alt=caption), _tag("figcaption", caption))


def _table(rows: Iterable[tuple[object, object]]) -> _Html:
    return _tag("table", *(_tag("tr", _tag("th", name), _tag("td", text)) for name, text in rows))


def _section(title: str, *content: _Html) -> _Html:
    return _tag("section", _tag("h2", title), *content)


def _pair(*content: _Html) -> _Html:
    return _tag("div", *content, class_="row pair")


def _listed(values: Iterable[object]) -> str:
    return ", ".join(map(str, values)) or "none"


def render(run: RunReport, folder: Path) -> str:
    """`folder` holds the report, and is searched for volumes that have moved with it."""
    title = f"Reconstruction of {Path(run.scan).name or 'a scan'}"
    samples, missing = _look_at_volumes(run, folder)
    body = _tag(
        "body",
        _tag("h1", title),
        _cards(run),
        *(
            _tag("p", f"Doubtful: {why}", class_="notice")
            for why in dict.fromkeys(run.doubts.values())
        ),
        *(_tag("p", notice, class_="notice") for notice in run.notices),
        _section("Slices", *missing, *_slices(samples)),
        *((_depth(list(samples.values())),) if samples else ()),
        *((_views(run),) if run.residuals else ()),
        *((_shifts(run),) if run.shifts else ()),
        *((_convergence(run), _reuse(run), _saves(run)) if run.iterations else ()),
        _time(run),
        _details(run),
    )
    return (
        '<!doctype html>\n<html lang="en"><head><meta charset="utf-8">\n'
        '<meta name="viewport" content="width=device-width, initial-scale=1">\n'
        f'<meta http-equiv="Content-Security-Policy" content="{_POLICY}">\n'
        f"{_tag('title', title)}<style>{_STYLE}</style></head>\n{body}</html>\n"
    )


def _cards(run: RunReport) -> _Html:
    work = f"{run.iterations} iterations" if run.iterations else "a filtered backprojection"
    cards = [(f"{run.seconds:.1f} s", f"for {work}")]
    if run.misfit is not None:
        text = f"misfit{_first_weight(run)}: the share of the data left unexplained"
        cards.append((f"{run.misfit:.3g}", text))
    if run.noise_misfit is not None:
        cards.append((f"{run.noise_misfit:.3g}", "is the misfit that noise alone would give"))
    return _row_of_cards(cards)


def _first_weight(run: RunReport) -> str:
    """Of a sweep, only that one's fit is measured."""
    weight = run.parameters.get("tv_weight")
    return f" at TV weight {weight}".removesuffix(".0") if len(run.volumes) > 1 else ""


def _row_of_cards(cards: list[tuple[str, str]]) -> _Html:
    return _tag(
        "div", *(_tag("p", _tag("b", big), text) for big, text in cards), class_="row cards"
    )


def _open_own(path: Path, job: str) -> Volume:
    with ExitStack() as unless_sound:
        volume = unless_sound.enter_context(open_volume(path))
        if volume.parameters.get("job") != job:
            raise NearhitError(f"{path} now holds the volume of another run")
        volume.check_slices()
        unless_sound.pop_all()
    return volume


def _find_own(path: Path, folder: Path, job: str) -> Volume:
    """The volume may have been moved, along with the report, to `folder`."""
    try:
        return _open_own(path, job)
    except NearhitError:
        if not (moved := folder / path.name).exists():
            raise
        return _open_own(moved, job)


def _look_at_volumes(run: RunReport, folder: Path) -> tuple[dict[str, Sample], list[_Html]]:
    """The same parts of each volume, by its path, and a notice for each that can't be read."""
    samples: dict[str, Sample] = {}
    missing, on_nodes, heights = [], [], None
    for path in run.volumes:
        try:
            with _find_own(Path(path), folder, run.job) as volume:
                samples[path] = look_at(volume, heights)
            heights = samples[path].heights
        except NearhitError as error:
            if _ON_A_NODE.match(path):
                on_nodes.append(path)
            else:
                missing.append(str(error))
    if on_nodes:
        missing.append(f"the nodes hold {len(on_nodes)} of the parts, such as {on_nodes[0]}")
    return samples, [
        _tag("p", f"No slices can be shown: {why}", class_="notice") for why in missing
    ]


def _slices(samples: dict[str, Sample]) -> list[_Html]:
    """A sweep's volumes stand side by side, in one grey scale."""
    if not samples:
        return []
    scale = figures.grey_scale(image for each in samples.values() for image in each.slices.values())
    note = f"{next(iter(samples.values())).size}. "
    note += "Black is {:.3g} and white {:.3g}, in attenuation per pixel.".format(*scale)
    is_sweep, parts = len({each.name for each in samples.values()}) > 1, []
    for path, sample in samples.items():
        *slices, cut = (_figure(figures.grey(x, *scale), at) for at, x in sample.slices.items())
        if is_sweep:
            content = _tag("h3", sample.name), *slices, cut, _tag("p", path, class_="aside")
        else:
            row = _tag("div", *slices, class_="row slices")
            content = _tag("h3", path), row, _tag("div", cut, class_="cut")
        parts.append(_tag("div", *content))
    layout = "row slices sweep" if is_sweep else ""
    return [_tag("p", note, class_="aside"), _tag("div", *parts, class_=layout)]


def _depth(samples: list[Sample]) -> _Html:
    where = f"in {CUTS} cuts through the middle half of the volume"
    density = figures.by_depth({s.name: s.density for s in samples}, "mean attenuation per pixel")
    contrast = figures.by_depth({s.name: s.contrast for s in samples}, "step between voxels (RMS)")
    return _section(
        "Depth profile",
        _pair(
            _figure(density, f"Each slice's density, {where}."),
            _figure(contrast, "Each slice's fine structure there. Plain layers have only noise."),
        ),
    )


def _views(run: RunReport) -> _Html:
    usual = statistics.median(rms for _, rms in run.residuals)
    caption = (
        "How far each view lies from the volume's projection, in attenuation, estimated from a "
        "sample of it. A view far above its neighbours may have moved or had another beam."
    )
    worst = sorted(run.residuals, key=lambda view: -view[1])[:_WORST]
    rows = [("The median view", f"{usual:.3g}")]
    rows += [(f"Among the worst: {angle:g}°", f"{rms:.3g}") for angle, rms in worst]
    title = f"Each view's residual{_first_weight(run)}"
    return _section(title, _pair(_figure(figures.residuals(run), caption), _table(rows)))


def _convergence(run: RunReport) -> _Html:
    if not run.change:
        return _section("Convergence", _tag("p", "The run recorded no steps."))
    caption = f"Each iteration's step over the volume's norm. The last was {run.change[-1]:.2g}."
    return _section("Convergence", _pair(_figure(figures.convergence(run), caption)))


def _shifts(run: RunReport) -> _Html:
    caption = "How far each view's image had moved. These shifts were undone."
    return _section("The stage", _pair(_figure(figures.shifts(run), caption)))


def _time(run: RunReport) -> _Html:
    rows = [
        (f"{PHASES[name]} ({name})" if name in PHASES else name, f"{seconds:.2f} s")
        for name, seconds in sorted(run.phases.items(), key=lambda phase: -phase[1])
    ]
    return _section("Where the time went", _table(rows))


def _reuse(run: RunReport) -> _Html:
    if not run.cache:
        return _section("Reuse", _tag("p", "This was an exact solve, without the cache."))
    parts = []
    if any(run.hits):
        caption = "Hits by plane and iteration: green was reused, and grey computed."
        parts.append(_figure(figures.hits(run), caption))
    if errors := [audit[-1] for audit in run.audits]:
        caption = (
            "For each iteration, the most that a reused result had changed when it was computed "
            f"again. The median was {statistics.median(errors):.2g}, the most {max(errors):.2g}. "
            "Each is relative to its own plane's result, so it can be large for a faint plane. "
            "It is not the volume's drift, which nearhit compare measures."
        )
        parts.append(_figure(figures.audits(run), caption))
    else:
        parts.append(_tag("p", "No reused result was computed again."))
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
    return _section(
        "Reuse",
        _row_of_cards(cards),
        _pair(*parts),
        _table((k, f"{n:,}") for k, n in counts.items()),
    )


def _saves(run: RunReport) -> _Html:
    rows = [("Saved iterations", _listed(run.saved)), ("Resumed from", _listed(run.resumed_from))]
    if run.save_seconds:
        rows.append(
            ("A save took, in the background", f"{statistics.mean(run.save_seconds):.2g} s")
        )
    rows += [(f"Recovery from iteration {each.iteration}", each.reason) for each in run.recoveries]
    parts = [_table(rows)]
    if run.iteration_seconds:
        parts.insert(0, _figure(figures.timeline(run), "The time of each iteration."))
    return _section("Saves and recoveries", _pair(*parts))


def _details(run: RunReport) -> _Html:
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
    parameters = [(k, v) for k, v in run.parameters.items() if v is not None and k != "job"]
    return _section("The run and its parameters", _pair(_table(facts.items()), _table(parameters)))
