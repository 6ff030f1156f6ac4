"""Messages to cache processes, and the connections and routes that carry them."""
