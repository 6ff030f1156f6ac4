"""A user who runs one reconstruction, and prints all that nearhit says as lines of JSON."""

import json
import sys
import time

import nearhit


def say(kind, **fields):
    print(json.dumps({"kind": kind, "time": time.monotonic(), **fields}), flush=True)


def main():
    last = None

    def progress(now):
        nonlocal last
        names = "state", "epoch", "iteration", "saved_iteration", "nodes", "notice"
        if (fields := {name: getattr(now, name) for name in names}) != last:
            say("progress", **(last := fields))

    try:
        nearhit.reconstruct(**json.loads(sys.argv[1]), progress=progress)
    except nearhit.NearhitError as error:
        say("error", message=str(error))
        sys.exit(1)


if __name__ == "__main__":
    main()
