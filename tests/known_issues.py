"""The files of expected failures, by the known issue that they show.

An issue is named by its bold words in the README, or by its heading in `docs/limits.md`.
"""

IN_THE_README = {
    "Very faint features": "cache/test_on_course",
    "A wrong geometry": """
        lamino/test_axis_and_roll lamino/test_examine lamino/test_interlaced_order
        lamino/test_open_geometry_mistakes lamino/test_second_look lamino/test_short_untilted_arcs
        lamino/test_untilted_scans lamino/test_wrong_span recon/volumes/test_band_of_rows
        scans/test_tiff_names
    """,
    "A thin slab": """
        lamino/test_given_slab lamino/test_open_geometry_mistakes recon/volumes/test_band_of_rows
        recon/volumes/test_thickness
    """,
    "A wide, untilted sample's density": """
        recon/volumes/test_crowded_grains recon/volumes/test_sample_width
        recon/volumes/test_wide_densities
    """,
    "Faults of the beam, flats or darks": """
        scans/test_leaning_plates scans/test_screening_beam_evidence scans/test_screening_limits
        scans/test_stray_spots
    """,
    "Brief faults": "scans/test_screening_outages scans/test_screening_passers",
    "Phase fringes": """
        lamino/test_plate_density recon/volumes/test_fringes_or_noise scans/test_fringes
    """,
    "Paganin's filter": "lamino/test_filtered_air recon/volumes/test_options_together",
    "Phase from ptychography": "scans/test_phase_views scans/test_raw_phase",
    "A mosaic": "mosaic/test_joining",
    "Alignment": "lamino/test_alignment",
    "A job of 0.3.0 or earlier": "recon/upgrade/test_released_0_2_0",
    "Your own FISTA": "cache/test_amplified_errors",
    "Operators on separate clients": "cache/test_hidden_modes",
    "A falsely declared solver": "cache/test_families",
    "A restored registry": "recon/recovery/test_restored_under_a_job",
}
IN_THE_LIMITS = {
    "Sound scans that are stopped": """
        lamino/test_alignment lamino/test_awkward_scans lamino/test_axis_and_roll
        lamino/test_examine lamino/test_open_geometry_mistakes lamino/test_second_look
        recon/volumes/test_arcs recon/volumes/test_band_of_rows recon/volumes/test_fringes_or_noise
        scans/test_screening_passers scans/test_translations
    """,
    "Stops, delays and lost hits": """
        cache/test_bright_parts cache/test_deadline cache/test_flushed_results
        cache/test_large_arguments cache/test_limits_of_lookups cache/test_on_course
        cache/test_separate_solves
        cache/test_stepping_aside cache/test_tiny_calls
        lamino/test_shades recon/command/test_stalled_thread
        recon/recovery/test_stop_signal recon/room/test_open_limits
        recon/room/test_planned_buffers recon/room/test_stragglers
        recon/volumes/test_cached_jobs recon/volumes/test_off_centre
    """,
}
