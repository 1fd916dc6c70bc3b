"""Libraries for LD_PRELOAD, which put a fault at an exact moment of the unchanged program."""

import subprocess


def build_shim(source, folder):
    library = folder / "shim.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-o", library, "-"], input=source.encode(), check=True)
    return library
