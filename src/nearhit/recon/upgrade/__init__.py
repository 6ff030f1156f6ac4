"""All that is known of earlier releases: their stored jobs, and the faults of those."""
