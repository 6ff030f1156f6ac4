"""`--config`: a parameter file gives the defaults of a command's options."""

import inspect
import sys
from collections.abc import Callable
from itertools import pairwise
from typing import Any, get_args

import typer
from typer.core import TyperCommand

from nearhit.cli.options.scan import Command, extend, parameter
from nearhit.cluster.registry.etcd_url import move_login_to_environment
from nearhit.recon.job import config as parameter_files
from nearhit.recon.job import giving_way

PANEL = "Parameter files"
_HELP = (
    "Take options from this file. The command line wins, and undoes a flag with its opposite, "
    "such as --no-align or --no-overwrite."
)

_SEPARATORS = {"--skip-proj": ",", "--dead-blocks": " ", "--tv-weight": ","} | dict.fromkeys(
    ("--mask", "--air", "--region", "--flat-file-name", "--dark-file-name")
)
"""For the options that one may repeat in order to add to them. Those with None take no list."""

Adapt = Callable[[dict[str, Any]], dict[str, Any]]


class ScanCommand(TyperCommand):
    """A command on whose line `--cache` alone is `--cache auto`, and repeated lists add up."""

    def parse_args(self, ctx: Any, args: list[str]) -> list[str]:
        words = [
            "--cache=auto" if word == "--cache" and following.startswith("-") else word
            for word, following in pairwise([*args, "-"])
        ]
        end = [*words, "--"].index("--")
        for flag, separator in _SEPARATORS.items():
            if len(values := _values_of(flag, words[:end])) > 1:
                if separator is None:
                    ctx.fail(f"{flag} takes one value, but got {' and '.join(values)}.")
                else:
                    words.insert(end, f"{flag}={separator.join(values)}")  # the last one counts
        return super().parse_args(ctx, words)


def _values_of(flag: str, words: list[str]) -> list[str]:
    """Each different value that the option is given."""
    parts = [part for word in words for part in word.split("=", word.startswith(f"{flag}="))]
    return list(dict.fromkeys(value for word, value in pairwise(parts) if word == flag))


def with_config(adapt: Adapt = dict) -> Callable[[Command], Command]:
    """Give a command `--config`, and each of its flags an opposite. `adapt` edits what is read."""
    return lambda command: _extended(command, adapt)


def _extended(command: Command, adapt: Adapt) -> Command:
    own = inspect.signature(command).parameters
    kinds = {name: get_args(each.annotation)[0] for name, each in own.items()}
    flags = {name: get_args(own[name].annotation)[1].default for name in own if kinds[name] is bool}
    long_names = {flags.get(name, name).lstrip("-").replace("-", "_"): name for name in own}
    flags.pop("no_cache", None)  # its opposite is `--cache`, which takes a value

    def load(context: typer.Context, path: str | None) -> None:
        if path is None:
            return
        found = adapt(parameter_files.read(path, {k: kinds[n] for k, n in long_names.items()}))
        if others := ", ".join(parameter_files.key_of(k) for k in found if k not in long_names):
            print(f"note: `{context.info_name}` doesn't use {path}'s {others}", file=sys.stderr)
        context.default_map = {
            name: _as_typed(found[key], kinds[name])
            for key, name in long_names.items()
            if key in found
        }

    def run(context: typer.Context, config: None, **given: Any) -> None:
        origins = {name: getattr(context.get_parameter_source(name), "name", "") for name in given}
        typed = {name: given[name] for name in given if origins[name] == "COMMANDLINE"}
        in_file = {name: given[name] for name in given if origins[name] == "DEFAULT_MAP"}
        if "no_cache" in typed and typed.get("cache", "off") != "off":
            context.fail("Pass only one of --no-cache and --cache.")
        displaced = giving_way.displaced(typed, in_file)
        for name, flag in flags.items():
            if given.pop(f"not_{name}"):
                if name in typed:
                    context.fail(f"Pass only one of {flag} and {_opposite(flag)}.")
                displaced.add(name)
        given |= {n: own[n].default for n in displaced if origins.get(n) == "DEFAULT_MAP"}
        command(**given)

    option = typer.Option(
        metavar="FILE.toml", help=_HELP, rich_help_panel=PANEL, is_eager=True, callback=load
    )
    added = [
        inspect.Parameter("context", inspect.Parameter.KEYWORD_ONLY, annotation=typer.Context),
        parameter("config", str | None, option, None),
    ]
    for name, flag in flags.items():
        opposite = typer.Option(_opposite(flag), hidden=True)
        added.append(parameter(f"not_{name}", bool, opposite, False))
    return extend(command, run, added)


def _opposite(flag: str) -> str:
    return flag.replace("--no-", "--") if flag.startswith("--no-") else flag.replace("--", "--no-")


def _as_typed(value: Any, kind: Any) -> Any:
    """Some options, such as `--slices N|all`, are text that the command reads itself."""
    if kind not in (str, str | None):
        return value
    text = ",".join(map(str, value)) if isinstance(value, tuple) else str(value)
    return move_login_to_environment(text)
