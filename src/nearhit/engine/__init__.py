"""The solver's iteration and its decisions. It knows no job, registry, file or release."""
