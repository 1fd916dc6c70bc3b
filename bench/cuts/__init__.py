"""Solves strained public cases and imported files in several cuts, whose verdicts must agree."""
