"""`nearhit plan` beside the measured peaks of a node's memory and disk.

The job runs with the memory that the plan gives for full speed, with the least that it allows, and
with three limits between. It must stay within each, and give the same volume.
"""

from meter import Meter
from runs import bench, options

from nearhit.scans.volumes.drift import DRIFT_LIMIT


def main():
    parser = options(__doc__, size=512, nodes=2, iterations=12)
    parser.add_argument("--stripes", action="store_true")
    arguments = parser.parse_args()
    planning = ["--stripes"] * arguments.stripes
    flags = ["--save-every", "4", *["--remove-stripe-method", "ti"] * arguments.stripes]
    over = False
    with bench(arguments) as run:
        full = run.plan(*planning)
        least, between = full["least_memory"], full["state"]
        offloaded = [least + between * 2 // 3, least + between // 4, least]
        for index, limit in enumerate([full["memory"], full["iterating_memory"], *offloaded]):
            plan = run.plan(*planning, "--memory", str(limit))
            with run.cluster(limit) as cluster:
                meter = Meter(cluster)
                report = run.recon(cluster, str(index), *flags, watch=meter)
            distance = run.distance(str(index), "0", DRIFT_LIMIT)
            disk = plan["saves_disk"] + plan["scratch_disk"]
            over |= meter.memory > limit or meter.disk > 1.01 * disk
            print(
                f"memory {meter.memory >> 20:5} of {limit >> 20:5} MiB, "
                f"disk {meter.disk >> 20:5} of {disk >> 20:5} MiB, cache {plan['cache']!s:5}, "
                f"{report.seconds:5.1f} s, volume off by {distance:.1e}"
            )
    if over:
        raise SystemExit("OVER THE PLAN")


if __name__ == "__main__":
    main()
