"""`Cache.split_operator`: reusing results that are split by rows over a group of nodes."""
