"""The build backend of the repository's root: hatchling, run in this folder."""

import os
from pathlib import Path

from hatchling.build import build_wheel

__all__ = ["build_wheel"]

os.chdir(Path(__file__).parent)
