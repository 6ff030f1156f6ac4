"""From raw frames to attenuation."""
