import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from nearhit.cluster.handle import Cluster
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.errors import NearhitError
from nearhit.state.errors import Fenced, SaveDelayed
from nearhit.state.ledger import Ledger, list_jobs
from nearhit.state.records import Saved, Tile


@pytest.fixture
def registry(tmp_path):
    return Cluster.open(tmp_path, create=True).registry


@pytest.fixture
def ledger(registry):
    ledger = Ledger(registry, "job", patience=60.0)
    ledger.raise_epoch(ledger.create(b"spec"), b"team")
    return ledger


def commit(ledger, iteration, epoch=1):
    manifest = Tile("manifest", 1, f"{epoch}-{iteration}-0.pack", 4096, (2**64 - 1,))
    return ledger.commit(ledger.read().run, Saved(iteration, epoch, manifest))


def lose_answer(registry, monkeypatch, *, applied, meanwhile=lambda: None):
    swap = registry.swap

    def unanswered(*arguments):
        monkeypatch.undo()
        if applied:
            swap(*arguments)
        meanwhile()
        raise RegistryUnavailable("no answer")

    monkeypatch.setattr(registry, "swap", unanswered)


def test_one_of_many_candidates_raises_the_epoch(ledger):
    seen = ledger.read()
    with ThreadPoolExecutor(8) as pool:
        results = list(pool.map(lambda n: ledger.raise_epoch(seen, bytes([n])), range(8)))
    assert [result for result in results if result] == [ledger.read()]
    assert ledger.read().epoch == 2


def test_raising_the_epoch_returns_a_save_committed_since_the_record_was_seen(ledger):
    seen = ledger.read()
    commit(ledger, 5)
    assert ledger.raise_epoch(seen, b"").saved.iteration == 5
    with pytest.raises(Fenced, match="epoch 2, not 1"):
        commit(ledger, 6)
    with pytest.raises(Fenced):
        ledger.set_status(1, "done")


def test_a_commit_never_lowers_the_iteration(ledger):
    commit(ledger, 5)
    with pytest.raises(SaveDelayed, match="overtaken"):
        commit(ledger, 4)
    assert ledger.read().saves == [5]


@pytest.mark.parametrize("applied", [False, True])
def test_an_unknown_outcome_is_read_back(ledger, registry, monkeypatch, applied):
    before = ledger.read()
    lose_answer(registry, monkeypatch, applied=applied)
    assert commit(ledger, 5).saves == [5]
    lose_answer(registry, monkeypatch, applied=applied)
    assert ledger.raise_epoch(before, b"").epoch == 2
    assert ledger.read().version == before.version + 2


@pytest.mark.parametrize("applied", [False, True])
def test_an_unknown_outcome_is_settled_truly_when_the_epoch_moves_on(
    ledger, registry, monkeypatch, applied
):
    def recover():
        ledger.raise_epoch(ledger.read(), b"")

    lose_answer(registry, monkeypatch, applied=applied, meanwhile=recover)
    if applied:
        assert commit(ledger, 5).saved.iteration == 5
    else:
        with pytest.raises(Fenced):
            commit(ledger, 5)
    assert ledger.read().saves == ([5] if applied else [])


def test_the_wait_for_a_silent_registry_is_bounded(ledger, registry, monkeypatch):
    def silent(*_):
        raise RegistryUnavailable("no answer")

    monkeypatch.setattr(registry, "swap", silent)
    with pytest.raises(RegistryUnavailable):
        commit(Ledger(registry, "job", patience=1.0), 5)


def test_a_cancelled_job_accepts_nothing_until_it_is_started_again(ledger):
    commit(ledger, 5)
    cancelled = ledger.set_status(None, "cancelled")
    assert ledger.raise_epoch(cancelled, b"") is None
    with pytest.raises(Fenced, match="cancelled"):
        commit(ledger, 6)
    again = ledger.create(b"new spec")
    assert (again.status, again.run, again.saves) == ("running", cancelled.run, [5])
    assert ledger.spec() == b"new spec"


def test_a_finished_job_starts_afresh_and_its_old_workers_cannot_commit(ledger, registry):
    saved = commit(ledger, 5).saved
    done = ledger.set_status(1, "done")
    assert ledger.set_status(None, "cancelled") == done
    fresh = ledger.create(b"spec")
    assert (fresh.saved, fresh.saves) == (None, [])
    with pytest.raises(Fenced):
        ledger.commit(done.run, saved)
    with pytest.raises(Fenced):
        ledger.set_status(1, "done")
    assert list_jobs(registry) == {"job": fresh}


def test_a_record_in_a_later_format_is_refused(ledger, registry):
    registry.swap("ledger/job", ledger.read().version, json.dumps({"format": 2}).encode())
    with pytest.raises(NearhitError, match="format 2"):
        ledger.read()


def test_a_team_records_the_save_that_was_committed_during_its_election(ledger):
    from nearhit.jobs.team import Recovery, Team

    ledger.raise_epoch(ledger.read(), b"")
    commit(ledger, 3, epoch=2)
    seen = ledger.read()
    commit(ledger, 6, epoch=2)
    team = Team([], [], [Recovery(3, "a node was lost")])
    record = ledger.raise_epoch(seen, team.as_stored_in)
    assert Team.of(record).recoveries == [Recovery(6, "a node was lost")]
