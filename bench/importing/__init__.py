"""The importer: its agreement with PowSyBl, and its speed. See docs/importing.md."""
