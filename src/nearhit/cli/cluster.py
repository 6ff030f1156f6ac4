"""`nearhit cluster up|status|down`."""

import json
from typing import TYPE_CHECKING, Annotated, Any

import typer

from nearhit.cli.options.node import CacheMemory, Memory

if TYPE_CHECKING:
    from nearhit.cluster.handle import Cluster

cluster_app = typer.Typer(no_args_is_help=True, help="Start, inspect and stop a lasting cluster.")

Place = Annotated[str, typer.Argument(metavar="DIR|URL", help="The cluster's folder or etcd URL.")]


@cluster_app.command()
def up(
    folder: Annotated[str, typer.Argument(metavar="DIR", help="Holds the registry and the data.")],
    nodes: Annotated[int, typer.Option(help="Nodes that solve, save and cache.")] = 2,
    cache_nodes: Annotated[int, typer.Option(help="Further nodes that only cache.")] = 0,
    memory: Memory = None,
    cache_memory: CacheMemory = None,
) -> None:
    """Start nodes on this machine and return once they are ready. Running ones are kept."""
    from nearhit.cluster.launch import local

    cluster = local.up(folder, nodes, cache_nodes, memory, cache_memory)
    print(f"{_nodes(sum(member.up for member in cluster.members()))} up in {cluster.spec}")
    _name_held_jobs(cluster)


def _name_held_jobs(cluster: "Cluster") -> None:
    """It changes no record: that release's nodes may still be running, and can't read ours."""
    from nearhit.state.ledger import list_jobs
    from nearhit.wire.handshake import VERSION

    if any(member.up and member.protocol != VERSION for member in cluster.members()):
        return
    for job, record in list_jobs(cluster.registry).items():
        if record.needs_state:
            from nearhit.recon.upgrade import formats

            if formats.is_due(cluster.registry, job):
                print(f"job {job}: {formats.HELD}")


@cluster_app.command()
def status(
    place: Place, as_json: Annotated[bool, typer.Option("--json", help="Print JSON.")] = False
) -> None:
    """Show the nodes and the jobs."""
    import msgspec

    from nearhit.cluster.handle import Cluster
    from nearhit.cluster.status import live_members

    cluster = Cluster.open(place)
    nodes, jobs = msgspec.to_builtins(live_members(cluster)), _jobs(cluster)
    if as_json:
        print(json.dumps({"cluster": cluster.spec, "nodes": nodes, "jobs": jobs}, indent=2))
        return
    print(f"{sum(node['up'] for node in nodes)} of {_nodes(len(nodes))} up in {cluster.spec}")
    _print_table([_node_row(node) for node in nodes])
    columns = ("id", "state", "iteration", "saved_iteration")
    _print_table([{column: job[column] for column in columns} for job in jobs])


@cluster_app.command()
def down(place: Place) -> None:
    """Stop every node. Saved state stays, and unfinished jobs go on at the next start."""
    from nearhit.cluster.launch import local

    print(f"stopped {_nodes(local.down(place))}")


def _nodes(count: int) -> str:
    return f"{count} node{'' if count == 1 else 's'}"


def _jobs(cluster: "Cluster") -> list[dict[str, Any]]:
    """Progress is only what a leader last posted, so the ledger has the last word."""
    from nearhit.jobs.queue.liveness import standings

    jobs = []
    for name, (record, status, _, place) in standings(cluster).items():
        saved = record.saved_iteration
        job = json.loads((not place and cluster.registry.peek(f"progress/{name}")) or "{}")
        job |= {"id": name, "saved_iteration": saved, "epoch": record.epoch}
        job["iteration"] = max(job.get("iteration") or 0, saved or 0)
        if status != "running" or "state" not in job:
            job["state"] = status
        jobs.append(job)
    return jobs


def _node_row(node: dict[str, Any]) -> dict[str, Any]:
    state = "down" if not node["up"] else "up" if node["cache"] else "up, no cache"
    if node["up"] and node["draining"]:
        state = "draining"
    return {
        "node": node["name"],
        "state": state,
        "address": "{}:{}".format(*node["control"]),
        "cores": node["cores"],
        "cache": f"{node['cache_memory'] / 2**20:,.0f}M",
        "workers": "cache only" if node["cache_only"] else len(node["pids"]["workers"]),
    }


def _print_table(rows: list[dict[str, Any]]) -> None:
    from rich.console import Console
    from rich.table import Table
    from rich.text import Text

    if rows:
        table = Table(*(column.replace("_", " ") for column in rows[0]), box=None, pad_edge=False)
        for row in rows:
            table.add_row(*(Text("-" if cell is None else str(cell)) for cell in row.values()))
        Console().print("", table)
