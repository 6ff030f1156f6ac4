#!/usr/bin/env bash
# The main job on machines that share nothing. `etcd` must be on the path, `python` must find the
# nearhit to be timed, and all machines need the same NEARHIT_SECRET.
#
#   separate_machines.sh etcd HOST FOLDER               on one machine, HOST, which must not be lost
#   separate_machines.sh node URL FOLDER                on every machine; URL is etcd://HOST:2379/NAME
#   separate_machines.sh recipe SIZE RESULTS            on every machine, or HOST makes all frames
#   separate_machines.sh job URL NODES SIZE RESULTS NAME [OPTION...]      on HOST
#   separate_machines.sh sketch FOLDER RESULTS NAME     on every machine, for drift_in_place.py
#
# The job is a SIZE³ chip with default settings. Each node generates its frames and keeps its rows.
# Give each commit its own NAME in the URL. To measure a recovery, destroy a machine other than HOST
# at three quarters of an undisturbed job's time.
set -euo pipefail
case $1 in
etcd)
  exec etcd --data-dir "$3" --auto-compaction-retention 1 \
    --listen-client-urls http://0.0.0.0:2379 --advertise-client-urls "http://$2:2379"
  ;;
node)
  exec python -m nearhit node --cluster "$2" --listen 0.0.0.0 --data-dir "$3" "${@:4}"
  ;;
recipe)
  echo "{\"phantom\": \"chip\", \"size\": $2, \"slices\": $2, \"tilt\": 20, \"seed\": 7}" >"$3/scan$2.json"
  ;;
job)
  url=$2 nodes=$3 size=$4 results=$5 name=$6
  until [ "$(python -m nearhit cluster status "$url" --json | grep -o '"metrics"' | wc -l)" -ge "$nodes" ]
  do
    [ $SECONDS -lt 120 ] || { echo "fewer than $nodes nodes are up" >&2 && exit 1; }
    sleep 1
  done
  time python -m nearhit recon "$results/scan$size.json" --lamino-angle 20 --slices "$size" \
    --cluster "$url" --nodes "$nodes" --out-on-nodes --out "$results/$name.h5" \
    --report "$results/$name.json" "${@:7}"
  python - "$results/$name.json" <<'PYTHON'
import json, sys
run = json.load(open(sys.argv[1]))
print({name: run.get(name) for name in ("seconds", "bytes_sent", "saved", "save_seconds", "resumed_from")})
print({name: round(seconds, 1) for name, seconds in run["phases"].items()})
print([round(seconds, 1) for seconds in run["iteration_seconds"]])
PYTHON
  ;;
sketch)
  mapfile -t parts < <(find "$2/volumes" -name "$4_y*.h5")
  [ ${#parts[@]} = 0 ] || python "$(dirname "$0")/drift_in_place.py" sketch "$3/$4.npy" "${parts[@]}"
  rm -f "${parts[@]}"
  ;;
*) sed -n '2,/^set/s/^# \?//p' "$0" && exit 2 ;;
esac
