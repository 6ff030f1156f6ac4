"""`info`, trials, `compare` and `report`, as a user runs them."""

import json
import shutil
import subprocess
from html.parser import HTMLParser

import h5py
import pytest

from tests.recon import known_geometries
from tests.recon.jobs import TILT, command, simulate

HOSTILE = "<img src=x onerror=document.title='run'>&lt;\"$x^$"


def run(*words, code=0):
    done = subprocess.run(command(*words), capture_output=True, text=True, timeout=240)
    assert done.returncode == code, done.stderr
    assert "Traceback" not in done.stderr
    return done.stdout + done.stderr


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    folder = tmp_path_factory.mktemp("commands")
    simulate(folder / "scan.h5", size=96, axis=50.5)
    job = [folder / "scan.h5", "--lamino-angle", TILT, "--rotation-axis", 50.5, "--slices", 24]
    for out, options in [("cached.zarr", []), ("exact.h5", ["--no-cache"])]:
        report = (folder / out).with_suffix(".json")
        run("recon", *job, "--nodes", 2, "--out", folder / out, "--report", report, *options)
    return folder


def test_info(folder):
    text = run("info", folder / "scan.h5", "--binning", 1, "--end-proj", 48, "--pixel-size", 2)
    for fact in (
        "Data Exchange",
        "48 from",
        "× 48 columns",
        "4 µm",
        "0° to 176.25° in steps of 3.75°",
    ):
        assert fact in text
    found = json.loads(run("info", folder / "scan.h5", "--json"))
    assert (found["flats"]["count"], found["angles_degrees"][:2]) == (20, [0, 3.75])
    assert "--normalised" in run("info", folder / "exact.h5", code=1)


def test_a_trial_needs_no_cluster_and_leaves_the_volume_alone(folder):
    before = (folder / "exact.h5").stat()
    trial = ["--reconstruction-type", "try", "--center-search-width", 5, "--lamino-angle", TILT]
    text = run("recon", folder / "scan.h5", *trial, "--out", folder / "exact.h5")
    assert "Sharpest: --rotation-axis 50.50\n" in text
    names = sorted(path.name for path in (folder / "exact_try_center").iterdir())
    assert (len(names), names[0], names[-2]) == (23, "axis_0043.00.tiff", "contact_sheet.png")
    assert (folder / "exact.h5").stat().st_mtime_ns == before.st_mtime_ns


def test_compare(folder, tmp_path):
    exact, simulation = folder / "exact.h5", ["--simulation", folder / "scan.h5"]
    assert run("compare", folder / "cached.zarr", exact, *simulation).count("within the") == 3
    with h5py.File(shutil.copy(exact, tmp_path / "scaled.h5"), "a") as file:
        file["exchange/data"][...] *= 1.2
        del file["process/parameters"]  # as from the same scan, binned beforehand
        file["process/parameters"] = json.dumps({"z_offset": 0, "binning": 1})
    found = json.loads(run("compare", tmp_path / "scaled.h5", exact, "--json", *simulation))
    assert (found["whole"], found["faint"]) == pytest.approx((0.2, 0.2), abs=1e-3)
    assert "20%        above the 1% limit" in run("compare", tmp_path / "scaled.h5", exact)
    assert "shapes differ" in run("compare", folder / "scan.h5", exact, code=1)
    assert "nothing.h5 does not exist" in run("compare", tmp_path / "nothing.h5", exact, code=1)


@pytest.mark.parametrize(
    ("ours", "theirs", "words"),
    [
        ({"z_offset": 3}, {}, "different slices"),
        ({"start_row": 8, "end_row": 40}, {"start_row": 12, "end_row": 44}, "different detector"),
        ({"end_row": 24}, {"start_row": 24}, "different detector"),
        ({"first_x": 8, "full_width": 150}, {"full_width": 150}, "different regions"),
        ({"z_offset": 3}, {"z_offset": 3}, "centred"),
    ],
)
def test_compare_refuses_volumes_that_lie_elsewhere(folder, tmp_path, ours, theirs, words):
    for name, labels in ("a.h5", ours), ("b.h5", theirs):
        with h5py.File(shutil.copy(folder / "exact.h5", tmp_path / name), "a") as file:
            labels = json.loads(file["process/parameters"][()]) | labels
            del file["process/parameters"]
            file["process/parameters"] = json.dumps(labels)
    both = tmp_path / "a.h5", tmp_path / "b.h5"
    assert words in run("compare", *both, "--simulation", folder / "scan.h5", code=1)


class Page(HTMLParser):
    def __init__(self, html):
        super().__init__()
        self.text, self.images, self.tags = "", [], set()
        self.feed(html)

    def handle_starttag(self, tag, attributes):
        self.tags.add(tag)
        if tag == "img":
            self.images.append(dict(attributes))

    def handle_data(self, data):
        self.text += data


def page_of(figures, folder):
    (folder / "run.json").write_text(json.dumps(figures))
    run("report", folder / "run.json")
    return Page((folder / "run.html").read_text())


@pytest.mark.parametrize("name, images", [("cached", 10), ("exact", 9)])
def test_the_report_is_self_contained(folder, tmp_path, name, images):
    figures = json.loads((folder / f"{name}.json").read_text())
    page = page_of(figures, tmp_path)
    assert len(page.images) == images + bool(figures["audits"])
    assert all(image["src"].startswith("data:image/png;base64,") for image in page.images)
    assert not page.tags & {"script", "link", "a"}
    assert ", ".join(map(str, figures["saved"])) in page.text


def test_a_sweep_stands_side_by_side_and_the_sample_comes_before_the_cache(tmp_path):
    scan = known_geometries.write(tmp_path / "scan.h5", known_geometries.balls())
    options = {"slices": 24, "iterations": 10, "report": tmp_path / "run.json"}
    known_geometries.solve(scan, tv_weight=[0.5, 2], **options)
    page = page_of(json.loads(options["report"].read_text()), tmp_path)
    titles = "TV weight 0.5", "TV weight 2", "Depth profile", "Each view's residual", "Reuse"
    assert sorted(titles, key=page.text.index) == list(titles)
    captions = [image["alt"] for image in page.images]
    assert [each.split()[0] for each in captions[:2]] == ["misfit"] * 2
    assert captions[2:6] == captions[6:10]
    assert "misfit at TV weight 0.5" in page.text
    assert "residual at TV weight 0.5" in page.text


def test_the_page_of_a_region_says_where_it_lies(tmp_path):
    scan = known_geometries.write(tmp_path / "scan.h5", known_geometries.balls())
    options = {"reconstruction_type": "fbp", "report": tmp_path / "run.json"}
    known_geometries.solve(scan, region="10:11,20:60", **options)
    page = page_of(json.loads(options["report"].read_text()), tmp_path)
    assert "× 40 × 1 voxels (z, y, x), counted from the corner of --region 10:11,20:60" in page.text


def test_parts_on_the_nodes_are_not_reported_as_lost(folder, tmp_path):
    figures = json.loads((folder / "cached.json").read_text())
    parts = [f"node{n}:/data/v_y{n}.h5" for n in range(100)]
    text = page_of(figures | {"volumes": parts}, tmp_path).text
    assert "the nodes hold 100 of the parts" in text
    assert "does not exist" not in text


def test_the_report_shows_late_answers_and_idle_cores(folder, tmp_path):
    figures = json.loads((folder / "cached.json").read_text())
    text = page_of(figures | {"late_answers": 987_654, "idle": 1.23}, tmp_path).text
    assert "987,654" in text and "123%" in text


def test_users_text_stays_text_in_a_browser(folder, tmp_path):
    figures = json.loads((folder / "cached.json").read_text())
    figures |= {"scan": HOSTILE, "job": HOSTILE, "volumes": [HOSTILE], "notices": [HOSTILE]}
    figures |= {"parameters": {HOSTILE: HOSTILE}, "phases": {HOSTILE: 1}, "resumed_from": [7]}
    figures["recoveries"] = [{"iteration": 7, "reason": HOSTILE}]
    page = page_of(figures, tmp_path)
    assert page.text.count(HOSTILE) == 10
    assert "No slices can be shown" in page.text
    if not (browser := shutil.which("chromium")):
        pytest.skip("chromium is not installed")
    flags = ["--headless", "--no-sandbox", "--disable-background-networking", "--dump-dom"]
    line = [
        browser,
        *flags,
        f"--user-data-dir={tmp_path}/profile",
        (tmp_path / "run.html").as_uri(),
    ]
    shown = Page(subprocess.run(line, capture_output=True, text=True, timeout=120).stdout)
    assert (shown.text.count(HOSTILE), shown.images) == (10, page.images)


@pytest.mark.parametrize("content", ["", "{}", "[1]", '{"iterations": "many"}'])
def test_other_files_are_not_reports(tmp_path, content):
    (tmp_path / "run.json").write_text(content)
    assert "is not the report of a run" in run("report", tmp_path / "run.json", code=1)
