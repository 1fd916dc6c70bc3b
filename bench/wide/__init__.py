"""Times a federation that already runs on other machines. Run it as `python3 -m bench.wide STUDY FED`."""
