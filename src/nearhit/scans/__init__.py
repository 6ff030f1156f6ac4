"""Reading scans, preparing projections and writing volumes."""
