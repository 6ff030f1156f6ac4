"""The runtime of jobs: records, queue, election, epochs and saves. It knows no laminography."""
