"""Drives a real federation from outside and checks its answers. The benchmark and the cluster tests share it.

It relies on the public commands, files and HTTP calls alone, and shares no code with the program that it checks.
"""
