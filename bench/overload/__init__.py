"""Many centers on few cores, with slowed clocks, as their CPU or their links are halved."""
