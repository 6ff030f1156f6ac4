#!/usr/bin/env bash
# run.sh COMMAND...: the timeline of a command, without steps under LEAST seconds (0.02).
export TIMELINE=$(mktemp) PYTHONPATH=$(dirname "$(realpath "$0")")
"$@"
echo "$(date +%s.%N) 0 0 gone" >>"$TIMELINE"
sort -k1,1n -k2,2nr "$TIMELINE" |
  awk 'NR == 1 {zero = $1} {printf "%.2f %.2f %d %s\n", $1 - zero, $2, $3 % 100, $4}'
rm "$TIMELINE"
