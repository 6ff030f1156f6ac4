"""Writes this machine's counters ten times a second, until it is stopped.

python benchmarks/time_line/sample.py FOLDER INTERFACE
"""

import sys
import time
from pathlib import Path

import psutil

COLUMNS = "time user kernel disk_wait idle stolen own_user own_kernel sent written read disk_busy"
"""Seconds of all cores; of those, nearhit's own processes'; then bytes, and the disk's seconds."""


def own_seconds(seen):
    """`seen` keeps the seconds of the processes that have ended."""
    for process in psutil.process_iter(["cmdline", "cpu_times"]):
        if any("nearhit" in word for word in process.info["cmdline"] or ()):
            seen[process.pid] = process.info["cpu_times"][:2]
    return [sum(each[kind] for each in seen.values()) for kind in (0, 1)]


def main(folder, interface):
    seen, own, count = {}, [0, 0], 0
    with open(Path(folder, "counters.txt"), "w", buffering=1) as file:
        while True:
            own, count = own if count % 10 else own_seconds(seen), count + 1
            cpu, disk = psutil.cpu_times(), psutil.disk_io_counters()
            cores = cpu.user + cpu.nice, cpu.system + cpu.irq + cpu.softirq, cpu.iowait, cpu.idle
            sent = psutil.net_io_counters(pernic=True)[interface].bytes_sent
            disks = disk.write_bytes, disk.read_bytes, disk.busy_time / 1000
            row = time.time(), *cores, cpu.steal, *own, sent, *disks
            print(*(round(value, 2) for value in row), file=file)
            time.sleep(0.1)


if __name__ == "__main__":
    main(*sys.argv[1:])
