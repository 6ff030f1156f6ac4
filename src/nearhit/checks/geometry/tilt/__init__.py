"""The tilt of a small or faint scan, where pairs of views are too noisy or too biased."""
