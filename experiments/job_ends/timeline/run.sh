#!/usr/bin/env bash
# run.sh COMMAND...: the timeline of the last job that the command runs, without steps under 8 ms.
export TIMELINE=$(mktemp) PYTHONPATH=$(dirname "$(realpath "$0")")
"$@"
sort -n "$TIMELINE" | awk '$4 == "start" {began[$3] = $1} $4 == "drive" {zero = began[$3]} {line[NR] = $0}
  END {for (i = 1; i <= NR; i++) {$0 = line[i]
    if ($1 >= zero && ($2 >= 0.008 || $4 == "exit")) printf "%.2f %.2f %s%s\n", $1 - zero, $2, $4, $5}}'
rm "$TIMELINE"
