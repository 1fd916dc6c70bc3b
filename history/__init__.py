"""Records what clients send to a federation and get back while faults strike, then tests that against the promises.

It knows the program by its documents alone. Only the check needs more than Python's standard library.
"""
