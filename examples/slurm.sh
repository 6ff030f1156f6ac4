#!/bin/bash
# One reconstruction on several machines:
#
#     sbatch examples/slurm.sh SCAN.h5 VOLUME.h5 --lamino-angle 20 --slices 400
#
# Every task becomes a node. At the time limit the job saves and exits; submit the same command
# again and it resumes, on whichever machines it then gets.
#
#SBATCH --job-name=nearhit
#SBATCH --nodes=4
#SBATCH --ntasks-per-node=1
#SBATCH --no-kill
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --time=02:00:00
#SBATCH --signal=TERM@300
set -euo pipefail

scan=$1
volume=$2
shift 2

# The work folder must be on a file system that every machine sees. Saves go there too, unless
# NEARHIT_DATA_DIR names a folder on each machine's own disk, which is faster:
# export NEARHIT_DATA_DIR=/scratch/$USER

# Every task runs the same command, so one that does not turn up is an error.
export NEARHIT_RANKS=all

# --kill-on-bad-exit=0 and --no-kill, here and above, let the job go on when it loses a task or a machine.
# So does --wait=0, at sites whose WaitTime would end the other tasks soon after the first.
srun --kill-on-bad-exit=0 --no-kill --wait=0 --cpu-bind=none \
    nearhit recon "$scan" --out "$volume" --work-dir "$volume.work" "$@"
