"""Which files get which marker. `pyproject.toml` says what each marker means."""

from functools import cache
from pathlib import Path

TESTS = Path(__file__).parent
PATTERNS = {
    "quick": """
        test_indexes test_parallel test_replacing_outputs test_conventions test_questions
        arrays/test_projector cli/test_plan stages/test_chain wire/test_damage cache/test_codes
        cache/test_index cache/test_key cache/test_lookup cache/test_short_solves
        cluster/test_membership faults/test_checker lamino/test_geometry lamino/test_operator
        recon/command/test_relay jobs/test_saving recon/volumes/test_examination
        recon/volumes/test_misfit scans/test_angle* scans/test_declared scans/test_nxtomo
        scans/test_prepare scans/test_tiff scans/test_volume* state/test_ledger state/test_offload*
    """,
    "slow": """
        faults/test_faults faults/test_planted_bugs promises/test_* examples/test_* cuda/test_jobs
        jobs/test_own_state_on_etcd
        cluster/test_nfs cluster/test_partitions cluster/test_roll_call lamino/test_examine
        lamino/test_given_slab lamino/test_second_look recon/upgrade/test_released_*
        recon/upgrade/test_migration recon/recovery/test_stop_signal recon/room/test_memory
        recon/room/test_planned_room recon/recovery/test_interruptions
        recon/recovery/test_lost_records recon/room/test_queue recon/recovery/test_outside_waits
        recon/volumes/test_wide_densities recon/volumes/test_geometry mosaic/test_jobs
    """,
    "cached": """
        engine/test_* cuda/test_* faults/test_* promises/test_* recon/room/test_*
        recon/upgrade/test_* arrays/test_solve arrays/test_reconstruct cli/test_config cli/test_plan
        recon/recovery/test_changing_nodes recon/recovery/test_interruptions
        recon/recovery/test_stop_signal recon/recovery/test_unfit_nodes
        recon/volumes/test_between_machines recon/volumes/test_cached_jobs
        recon/volumes/test_crowded_grains recon/volumes/test_initial recon/volumes/test_levels
        recon/volumes/test_off_centre recon/volumes/test_region recon/volumes/test_volumes
        recon/volumes/test_doubtful_volumes recon/volumes/test_files recon/batch/test_batch
        cli/test_file_commands recon/recovery/test_file_waits
    """,
    "timing": """
        faults/test_faults faults/test_planted_bugs promises/test_* examples/test_*
        cache/test_deadline cache/test_far_and_gone cache/test_remote
        recon/recovery/test_unfit_nodes
    """,
}


def files(pattern):
    return set(TESTS.glob(f"{pattern}.py"))


@cache
def markers_of(path):
    return [name for name, text in PATTERNS.items() if any(path in files(p) for p in text.split())]
