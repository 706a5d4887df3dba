#!/usr/bin/env python3
"""Prints the given files, and every file that their Markdown links lead to, however indirectly.

scripts/linked-files.py README.md docs
"""

import os
import re
import sys
from pathlib import Path

LINK = re.compile(r"\]\(([^)#:]+)[)#]")

found: set[Path] = set()
waiting = [Path(name) for name in sys.argv[1:]]
while waiting:
    path = Path(os.path.normpath(waiting.pop()))
    if path in found:
        continue
    found.add(path)
    if path.is_dir():
        waiting += path.iterdir()
    elif path.suffix == ".md":
        waiting += [path.parent / link for link in LINK.findall(path.read_text("utf-8"))]
print(*sorted(path for path in found if not path.is_dir()), sep="\n")
