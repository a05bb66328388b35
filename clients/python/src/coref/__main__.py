"""The `coref` command that pip installs."""

import os
import subprocess
import sys
from collections.abc import Sequence

from . import jar
from .extract import command as extract

_BAD_USAGE = 2
_SERVICES = ("serve", "demo")


def _needs_archive(arguments: Sequence[str]) -> bool:
    """Whether the command needs the libraries of a cluster or of Spark, which the package lacks."""
    match arguments:
        case ["cluster", "token" | "split", *_]:
            return False
        case ["cluster" | "node", *_]:
            return True
    return any(argument.partition("=")[0] in ("--nodes", "--spark") for argument in arguments)


def main() -> int:
    arguments = sys.argv[1:]
    if arguments[:1] == ["extract"]:
        return extract.main(arguments[1:])
    if _needs_archive(arguments):
        print(
            "coref: the Python package cannot run a cluster's nodes or Spark. "
            "Use the command of the release archive, or ./coref in a checkout.",
            file=sys.stderr,
        )
        return _BAD_USAGE
    is_service = bool(arguments) and arguments[0] in _SERVICES
    command = [*jar.java_command("coref.cli.Main", batch=not is_service), *arguments]
    if os.name == "nt":  # Windows cannot replace a process.
        return subprocess.call(command)
    os.execve(command[0], command, jar.environment())


if __name__ == "__main__":
    sys.exit(main())
