"""`Operator.wrap`: reusing the results of a user's function of whole inputs."""
