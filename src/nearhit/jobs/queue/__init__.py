"""Which jobs a cluster runs, what each reserves, and what is left when one ends."""
