"""Ways to shorten an iteration between machines, patched into the workers.

    OVERLAP=pipeline,one_sum PYTHONPATH=$PWD/experiments/iteration/overlaps \
        python -m benchmarks.main_job --gbit 2 --quick

They are for timing only: `one_vote` and `one_sum` are not safe as they stand.

It runs at commit a86eac3, as `experiments/overlaps/sitecustomize.py`.
"""

import inspect
import os
import sys
import threading
from itertools import count


def pipeline():
    """Send half of the rows while the rest are made, and add each group's answers on arrival."""
    import numpy as np

    from nearhit.cache.local.rows import unpack
    from nearhit.cache.policy.rounding import ROUGH
    from nearhit.cache.split.near_misses import NearMisses
    from nearhit.lamino.scratch import scratch
    from nearhit.parallel import in_runs
    from nearhit.recon.comm.exchange import owned
    from nearhit.recon.partition import batches, length

    plain = NearMisses.send

    def send(self, places, bits, out, stages, pool):
        if self._empty:
            return plain(self, places, bits, out, stages, pool)
        workspace = stages.operate.__self__._workspace
        mesh, spans, chosen = workspace.mesh, workspace.partition.rows, places.tolist()
        call, me, peers = mesh.next_call(), mesh.rank, workspace.exchange._order
        codes = self._code_array(bits.inputs, 0)
        answers = self._code_array(bits.answers, codes.size) if bits.answers <= 8 else codes
        theirs = [owned(chosen, rank, mesh.size) for rank in range(mesh.size)]
        groups = [batches(len(each), 4) for each in theirs]
        shape = (len(theirs[me]), spans[-1].stop)
        joined = scratch("joined", (*shape, codes.shape[2]), np.uint8)
        replies = scratch("replies", (*shape, answers.shape[2]), np.uint8)
        damaged, squares = np.zeros(len(out), bool), np.zeros((3, len(out)))
        half, made, lock, sends = len(out[0]) // 2, set(), threading.Lock(), []
        operate = stages.operate_roughly if bits.inputs <= ROUGH else stages.operate

        def landing(peer, number):
            pieces, cut = joined[:, spans[peer]], length(spans[peer]) // 2
            return list(pieces[:, :cut] if number < 0 else pieces[groups[me][number], cut:])

        def receive(peer, number):
            if len(early := mesh.receive(peer, ("piece", call, number))):
                parts = landing(peer, number)
                for part, values in zip(parts, early.reshape(len(parts), -1), strict=True):
                    part[...] = values.reshape(part.shape)

        def post(peer, kind, number, parts):
            sends.append(mesh.post(peer, (kind, call, number), *parts))

        def encode(rows, block):
            held = self._held[:, rows]
            found = self._held_sums.send(held, block, codes[:, rows], bits.inputs, places, rows)
            damaged[places[found.damaged > 0]] = True
            with lock:
                before = len(made)
                made.update(range(rows.start, min(rows.stop, half)))
                for peer in peers if before < half == len(made) else ():
                    if theirs[peer]:
                        post(peer, "piece", -1, [codes[p, :half] for p in theirs[peer]])

        def answer(index, number):
            plane, whole = theirs[me][index], scratch("whole", self._shape)
            joined[index, spans[me]] = codes[plane]
            unpack(joined[index], bits.inputs, whole)
            operate(plane, whole)
            damaged[plane] |= self._owed[plane].answer(whole, replies[index], bits.answers)[0].any()
            answers[plane] = replies[index, spans[me]]
            if next(done[number]) == length(groups[me][number]):
                for peer in peers:
                    post(peer, "result", number, replies[groups[me][number], spans[peer]])

        def add(planes):
            found = self._results.sums.take(out, answers, bits.answers, planes)
            damaged[planes] |= found.damaged > 0
            squares[:, planes] = found.added, found.added, found.size

        for peer in peers:
            for number in range(-bool(groups[me]), len(groups[me])):
                mesh.expect(peer, ("piece", call, number), landing(peer, number))
            for number, group in enumerate(groups[peer]):
                into = [answers[plane] for plane in theirs[peer][group]]
                mesh.expect(peer, ("result", call, number), into)
        stages.make(places, encode)
        rounds = range(max(map(len, groups)))
        with workspace.timer.timed("planes"):
            for number in rounds:
                for peer in (peer for peer in peers if number < len(groups[peer])):
                    planes = theirs[peer][groups[peer][number]]
                    post(peer, "piece", number, [codes[plane, half:] for plane in planes])
            verify = inspect.getclosurevars(stages.exchange).nonlocals["verify"]
            checking = pool.submit(verify)
            done, tasks = [count(1) for _ in groups[me]], []
            for number in range(-bool(groups[me]), len(groups[me])):
                for peer in peers:
                    receive(peer, number)
                if number >= 0:
                    group = range(len(joined))[groups[me][number]]
                    tasks.append([pool.submit(answer, index, number) for index in group])
            for number in rounds:
                busy = [rank for rank in range(mesh.size) if number < len(groups[rank])]
                for rank in busy:
                    if rank != me:
                        mesh.receive(rank, ("result", call, number))
                for task in tasks[number] if me in busy else ():
                    task.result()
                planes = np.concatenate([theirs[rank][groups[rank][number]] for rank in busy])
                last = pool if number == rounds[-1] else None
                in_runs(lambda part, planes=planes: add(planes[part]), len(planes), last)
            for each in [*sends, checking]:
                each.result()
        return damaged, squares[:, places]

    NearMisses.send = send


def one_vote():
    """Trust every node to decide alike, as processors of one kind do."""
    from nearhit.cache.split import stream

    vote = stream.any_node
    stream.any_node = lambda group, *flags: flags if len(flags) > 1 else vote(group, *flags)


def one_sum():
    """An iteration's closing sum travels with the next one's keys, and is acted on one late."""
    import numpy as np

    from nearhit.cache.split import operator
    from nearhit.recon.comm.mesh import Mesh

    allreduce, sums, state = Mesh.allreduce, operator.sums, {}

    def closing(self, values):
        if sys._getframe(1).f_code.co_name != "_solve":
            return allreduce(self, values)
        if "agreed" not in state:
            state["agreed"], values = allreduce(self, values), 0 * values
        state["mine"] = values
        return state["agreed"]

    def with_closing(group, *arrays):
        *totals, agreed = sums(group, *arrays, state.pop("mine", np.zeros(0)))
        if len(agreed):
            agreed[0] *= not state["agreed"][0]  # the leader gave that order again meanwhile
            state["agreed"] = agreed
        return totals

    Mesh.allreduce, operator.sums = closing, with_closing


def spare_the_last():
    """The last node, which `--slow-links 1` slows, owns no planes."""
    from nearhit.recon.comm import exchange, socket_exchange

    def owned(planes, rank, size):
        return [plane for plane in planes if plane % (size - 1) == rank]

    exchange.owned = socket_exchange.owned = owned


if any("workers:work" in word for word in sys.orig_argv):
    for variant in filter(None, os.environ.get("OVERLAP", "").split(",")):
        globals()[variant]()
