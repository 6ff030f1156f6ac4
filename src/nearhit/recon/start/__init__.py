"""What one node does before its first iteration: from raw frames to the data term."""
