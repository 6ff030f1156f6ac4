"""What is taken from an input to compare it with others: its scope, key and contrast."""
