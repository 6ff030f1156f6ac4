"""`nearhit node`: this machine's node of a cluster."""

import os
from pathlib import Path
from typing import Annotated

import typer

from nearhit.cli.options.node import CacheMemory, Memory


def node(
    cluster: Annotated[
        str, typer.Option(metavar="DIR|URL", help="A shared folder, or etcd://HOST:PORT,...")
    ],
    name: Annotated[
        str | None, typer.Option(help="Unique in the cluster. By default the host name.")
    ] = None,
    rack: Annotated[
        str,
        typer.Option(
            metavar="NAME",
            show_default=False,
            help="The same for nodes that may fail together. By default Slurm's switch, if any.",
        ),
    ] = "",
    listen: Annotated[
        str, typer.Option(metavar="HOST", help="0.0.0.0 lets other machines connect.")
    ] = "127.0.0.1",
    advertise: Annotated[
        str | None,
        typer.Option(
            metavar="HOST", help="How others reach this node. By default --listen or the host name."
        ),
    ] = None,
    interface: Annotated[
        str | None,
        typer.Option(
            metavar="NAME|SUBNET", help="Listen on this network alone: ib0, 'hsn*' or 10.1.0.0/16."
        ),
    ] = None,
    port: Annotated[
        int, typer.Option(min=0, max=65532, help="The first of four ports in a row. 0 takes any.")
    ] = 0,
    data_dir: Annotated[
        Path | None, typer.Option(help="A folder for this node alone, best on a local disk.")
    ] = None,
    cache_only: Annotated[
        bool, typer.Option("--cache-only", help="Run no workers and hold no solver state.")
    ] = False,
    cores: Annotated[
        int | None, typer.Option(min=1, help="By default all that this process may use.")
    ] = None,
    memory: Memory = None,
    cache_memory: CacheMemory = None,
    secret_file: Annotated[
        Path | None,
        typer.Option(help="For etcd, or another user's cluster; or set NEARHIT_SECRET_FILE."),
    ] = None,
) -> None:
    """Join a cluster and serve until SIGTERM drains the node. The same works on every machine."""
    from nearhit.cluster import cluster_folder, data_folder, resources
    from nearhit.cluster.handle import SECRET_FILE_VARIABLE, Cluster
    from nearhit.cluster.launch import networks
    from nearhit.cluster.launch import node as this_node
    from nearhit.cluster.options import NodeOptions
    from nearhit.errors import check_recordable

    check_recordable(rack)
    if secret_file:
        os.environ[SECRET_FILE_VARIABLE] = str(secret_file.resolve())  # workers inherit it
    if interface:
        (listen,) = networks.named([networks.this_host("")], interface).addresses
    cache_memory = resources.choose_cache_memory(cache_memory, memory, nodes_here=1)
    opened = Cluster.open(cluster, create=True)
    if opened.folder:
        cluster_folder.mark_standing(opened.folder)
    name = name or this_node.default_name()
    data_folder.check_own(data_dir := data_dir or this_node.default_data_dir(opened, name))
    options = NodeOptions(
        name=name,
        data_dir=str(data_dir.resolve()),
        cores=cores or resources.machine_cores(),
        memory=memory,
        cache_memory=cache_memory,
        cache_only=cache_only,
        rack=rack,
        listen=listen,
        advertise=advertise or this_node.default_advertise(listen),
        port=port,
    )
    this_node.become(opened, options)
