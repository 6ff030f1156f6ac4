#!/bin/bash
# Times one job with results reused in place, blended, and as the cache itself chooses.
# See journal/hits-left-in-place.md.
#
#     experiments/in_place_or_blended.sh SCAN.h5 [RATE] [options of recon]
#
# With a RATE such as 4gbit, the nodes talk over a private loopback link of that speed.
set -eu
scan=$1 && shift
if [[ ${1:-} == *bit ]]; then
    export NEARHIT_SOCKETS_ONLY=1
    exec unshare -rn bash -c 'ip link set lo up &&
        tc qdisc add dev lo root tbf rate $0 burst 1m latency 100ms && exec "$@"' \
        "$1" "$0" "$scan" "${@:2}"
fi
work=$(mktemp -d) && trap 'rm -r "$work"' EXIT
for way in "in-place 1e9" "blended 0" "chosen split._WORTH_BLENDING"; do
    echo "from nearhit.cache import split; split._WORTH_BLENDING = ${way#* }" >"$work/sitecustomize.py"
    OPENBLAS_NUM_THREADS=1 PYTHONPATH=$work:${PYTHONPATH:-} python -m nearhit recon "$scan" \
        --out "$work/${way% *}.h5" --report "$work/run.json" "$@" >/dev/null 2>&1
    python - "${way% *}" "$work/run.json" <<'PYTHON'
import json, sys
run = json.load(open(sys.argv[2]))
hits = run["hits_local"] / (run["lookups"] + run["bypassed"])
phases = (f"{name} {run['phases'][name]:.2f} s" for name in ("planes", "cache"))
print(f"{sys.argv[1]:9}{run['seconds']:6.2f} s  hits {hits:.0%}", *phases, f"{run['peak_memory'] >> 20} MB", sep="  ")
PYTHON
done
