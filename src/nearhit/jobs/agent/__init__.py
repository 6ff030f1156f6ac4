"""What runs in the agent of each node on behalf of jobs."""
