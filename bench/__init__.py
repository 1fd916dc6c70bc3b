"""Times a federation on any study, and checks its answers in the same run. Run it as `python3 -m bench STUDY`."""
