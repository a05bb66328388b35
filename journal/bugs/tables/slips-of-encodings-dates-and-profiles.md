# Missing encodings, a mapped date, and private columns in the profile

All three were leads of independent tests of files.

| showed | cause | fix | test |
| --- | --- | --- | --- |
| The Python package refused `--encoding windows-1256` and `MacRoman` | Its Java lacks the module `jdk.charsets` | ICU's encodings are among the command's libraries | `encodings-of-the-packaged-java` |
| With `--map`, `{"month":4,"day":9,"year":1971}` was read as 4 September | The parts were joined in their order, without their names | The year goes first, then the month | `OrdinaryFilesTest` |
| The profile called the filled columns `_` and `_batch` empty evidence | It counted only values that are evidence | Private columns are listed as not used | `private-column-is-called-empty` |

**Cost:** a library of 3 MB. With all of it the wheel had 101.2 MB, over PyPI's limit, so it lacks the large encodings other than those of Windows. A table with revisions and such a date conflicts with its earlier reading, until its revisions are raised.
