"""The approximate-memoization cache. It knows no laminography."""
