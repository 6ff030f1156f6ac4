"""The backend for CPUs: native loops on threads, over bands in memory or on disk."""
