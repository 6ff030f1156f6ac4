---
summary: With `examples/slurm.sh`, Slurm cancelled the whole job when one machine crashed
status: fixed
release: 0.3.0
---

# With `examples/slurm.sh`, Slurm cancelled the whole job when one machine crashed

**Found by** an independent test of the operator's tools, run by a model, on Slurm 22.05.

**Cause.** Only `srun` had `--no-kill`, which covers the step. The allocation needs its own.

**Fix.** `#SBATCH --no-kill`. **Cost.** None.

**Test.** `test_the_example_keeps_its_allocation_when_a_machine_fails` reads the script. CI has no Slurm.
