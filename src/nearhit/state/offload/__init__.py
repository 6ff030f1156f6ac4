"""Arrays that live on local disk beyond a memory budget."""
