#!/usr/bin/env bash
# The main job on machines that share nothing. `etcd` must be on the path, `python` must find the
# nearhit to be timed, and all machines need the same NEARHIT_SECRET.
#
#   separate_machines.sh etcd HOST FOLDER               on one machine, HOST, which must not be lost
#   separate_machines.sh node URL FOLDER                on every machine; URL is etcd://HOST:2379/NAME
#   separate_machines.sh nodes COUNT URL FOLDER         or so many nodes of one core each
#   separate_machines.sh late N URL FOLDER              a node that starts after a job's iteration N
#   separate_machines.sh doomed N URL FOLDER            one that is then killed, and loses FOLDER
#   separate_machines.sh recipe SIZE RESULTS [SLICES]   on every machine, or HOST makes all frames
#   separate_machines.sh job URL NODES SIZE RESULTS NAME [OPTION...]      on HOST
#   separate_machines.sh scan SIZE FILE                 on HOST, or on any machine that is to see it
#   separate_machines.sh slab URL NODES SIZE FILE OUT [OPTION...]         on HOST
#   separate_machines.sh sketch FOLDER RESULTS NAME     on every machine, for drift_in_place.py
#
# `job` is a SIZE³ chip with default settings. Each node generates its frames and keeps its rows.
# `slab` is a chip a quarter as thick, from FILE to the one volume OUT, with OUT.json as its report.
# The command serves whichever of the two paths the nodes don't see. To time the route through a
# shared file system, put both in a folder that every machine has mounted under the same name.
# Give each commit its own NAME in the URL. A job begins once NODES are up. To let late ones join,
# give it `--nodes` with their total. `state/timeline.py URL` shows what each change of team takes.
set -euo pipefail

timed() { # URL NODES REPORT SCAN [OPTION...]
  until [ "$(python -m nearhit cluster status "$1" --json | grep -o '"metrics"' | wc -l)" -ge "$2" ]
  do
    [ $SECONDS -lt 120 ] || { echo "fewer than $2 nodes are up" >&2 && exit 1; }
    sleep 1
  done
  time python -m nearhit recon --lamino-angle 20 --cluster "$1" --nodes "$2" --report "$3" "${@:4}"
  python - "$3" <<'PYTHON'
import json, sys
run = json.load(open(sys.argv[1]))
print({name: run.get(name) for name in ("seconds", "bytes_sent", "saved", "save_seconds", "resumed_from")})
print({name: round(seconds, 1) for name, seconds in run["phases"].items()})
print([round(seconds, 1) for seconds in run["iteration_seconds"]])
PYTHON
}

case $1 in
etcd)
  exec etcd --data-dir "$3" --auto-compaction-retention 1 \
    --listen-client-urls http://0.0.0.0:2379 --advertise-client-urls "http://$2:2379"
  ;;
node)
  exec python -m nearhit node --cluster "$2" --listen 0.0.0.0 --data-dir "$3" "${@:4}"
  ;;
nodes)
  for number in $(seq "$2"); do
    "$0" node "$3" "$4/$number" --name "$(hostname -s)-$number" --cores 1 "${@:5}" &
  done
  wait
  ;;
late)
  python "$(dirname "$0")/state/timeline.py" "$3" --until "$2"
  exec "$0" node "${@:3}"
  ;;
doomed)
  "$0" node "${@:3}" &
  python "$(dirname "$0")/state/timeline.py" "$3" --until "$2" --kill $!
  rm -rf "$4"
  ;;
recipe)
  echo "{\"phantom\": \"chip\", \"size\": $2, \"slices\": ${4:-$2}, \"tilt\": 20, \"seed\": 7}" >"$3/scan$2.json"
  ;;
scan)
  python -m nearhit simulate "$3" --size "$2" --slices $(($2 / 4)) --angles $(($2 * 1500 / 2048))
  ;;
job)
  slices=$(grep -oP '"slices": \K\d+' "$5/scan$4.json")
  timed "$2" "$3" "$5/$6.json" "$5/scan$4.json" --slices "$slices" --out-on-nodes --out "$5/$6.h5" "${@:7}"
  ;;
slab)
  timed "$2" "$3" "$6.json" "$5" --slices $(($4 / 4)) --out "$6" "${@:7}"
  ;;
sketch)
  mapfile -t parts < <(find "$2" -path '*/volumes/*' -name "$4_y*.h5")
  [ ${#parts[@]} = 0 ] || python "$(dirname "$0")/drift_in_place.py" sketch "$3/$4.npy" "${parts[@]}"
  rm -f "${parts[@]}"
  ;;
*) sed -n '2,/^set/s/^# \?//p' "$0" && exit 2 ;;
esac
