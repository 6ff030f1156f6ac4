#!/usr/bin/env bash
# run.sh VARIANT... -- OPTION...: see sitecustomize.py. Variants are numbered from 0 in the output.
here=$(dirname "$(realpath "$0")") folder=$(mktemp -d) pythons=()
trap 'rm -r "$folder"' EXIT
while [ "$1" != -- ]; do
  echo "#!/bin/sh
VARIANT=$1 PYTHONPATH=$here exec $(which python) \"\$@\"" >"$folder/$1"
  chmod +x "$folder/$1"
  pythons+=(--python "$folder/$1")
  shift
done
python -m benchmarks.job_ends "${pythons[@]}" "${@:2}"
