"""What every backend does on the host: it holds the arrays that are read, saved and written."""
