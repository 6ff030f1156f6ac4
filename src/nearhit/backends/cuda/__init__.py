"""The engine's passes on an NVIDIA GPU, which is called the card here."""
