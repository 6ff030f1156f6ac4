"""Options that every command which starts nodes shares."""

from typing import Annotated

import typer

from nearhit.cluster.resources import parse_size

Memory = Annotated[
    int | None,
    typer.Option(
        parser=parse_size,
        metavar="SIZE",
        help="Limit for each node, such as 16G; solver state beyond it lives on local disk.",
    ),
]
CacheMemory = Annotated[
    int | None,
    typer.Option(
        parser=parse_size,
        metavar="SIZE",
        help="Cache memory of each node, within --memory. By default a quarter of its memory.",
    ),
]
