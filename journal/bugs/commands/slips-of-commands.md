# Slips of the commands

All were found by testers of the clients. Each has a test in `acceptance/test_commands.py`.

| showed | cause | fix |
| --- | --- | --- |
| On Spark, `*/*.csv` read `.snapshot/` and `_temporary/` | Hadoop's search asks its filter about the last name only | `HadoopGlob` searches name by name. A hidden name matches only if the glob spells its `.` or `_` |
| On Spark, a colon in a globbed file or in `--out` exited 1 | Hadoop takes a bare name with a colon for an address | No bare name is given to it |
| SIGTERM during `export --out X.parquet` left mentions in `.coref-export*`. Any command could leave half its output in a hidden file | `finally` does not run then | `ScratchPath` deletes both as the process stops |
| `coref.resolve(columns={"identifier": "id"})` raised KeyError | The column counted as the id, though it was taken | It asks the mapping itself |
| The commands read 5e-324 as 4.9e-324, and Python did not | Jackson gives at least two digits | One digit, if that is the same number |

**No bug:** on Spark, a quoted `{a,b}.csv` does not insist on both files. It is a pattern, as everywhere in Hadoop, and `cases/spark/globs-of-hadoop` relies on that. The guide now says so.

**Cost:** a glob lists a folder once for each choice in its braces. SIGKILL still leaves the hidden files, and a stopped export to a folder leaves `.partial` in it, until the next export there.
