"""The distributed job: partition, exchange, iterate, recover."""
