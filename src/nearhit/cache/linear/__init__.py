"""`Cache.linear`: a linear operator whose results are reused by plan."""
