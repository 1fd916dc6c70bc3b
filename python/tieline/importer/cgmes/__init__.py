"""CGMES: its files, the objects that they state, and the model that those make."""
