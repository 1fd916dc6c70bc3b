"""A network that PowSyBl has loaded, from any format, becomes a model."""
