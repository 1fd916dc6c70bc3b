import sys

from bench.cuts.command import main

if __name__ == "__main__":
    sys.exit(main())
