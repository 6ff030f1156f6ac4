"""Who is in the cluster, and how to call a member's agent."""
