import sys

from bench.peers.environment import enter

if __name__ == "__main__":
    enter()
    from bench.peers.command import main

    sys.exit(main())
