"""What a reconstruction needs of a cluster, and what its ended or lost runs leave behind."""
