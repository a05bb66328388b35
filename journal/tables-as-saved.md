# Tables as people save them, and a profile of each

## The problem

Seven ordinary files were refused, each with advice that misled. UTF-16 with its mark was told to try `windows-1252`. A workbook, a zip and a `.txt` with bars were "broken JSON".
A title row and `sep=;` were told to add `--map`. Two tables with different id columns could not be resolved together at all. And nothing showed a user that a column of dates was being dropped.

## What a file is

The name alone had decided. Now the first 512 bytes go before it, except for pipes, and for files in a folder whose names already say: a folder may have thousands, on a remote store.

Workbooks are read by fastexcel-reader. With its XML parser and the Commons libraries, the jar for Spark grew from 37.6 to 41.2 MB. Apache POI would read `.xls` too, and was not tried:
it is several times as large, and every node would carry it. The same 20,000 generated mentions give the same assignment, byte for byte, as NDJSON, flat NDJSON, a JSON array, CSV,
a zip, a workbook and a folder of Parquet that is partitioned by type and country. They take 16.2 to 18.5 CPU-seconds, and the folder of 56 files 20.5 (one run each, on a busy machine).

A zip with several tables is refused, and not read as a folder. The check for overlapping ids compares files, and would not have looked inside one.

## Finding the header

The first idea was to take the first row that is about as wide as the rest. It fails on a narrow table below a note of two cells. So the header is the first row that has the columns which the user's options need.
The danger is a file whose true header lacks a column, and which has a fitting header further down: its first rows would be lost. Hence a header may have at most one row above it that is as full as it is.
Width only chooses the row that an error message talks about.

## Which options are whose

| option | |
| --- | --- |
| Options apply to the files after them, as in ffmpeg | changes the meaning of every existing command that has its options last |
| A file of settings | a new format, for what is mostly two more options |
| **Each table takes the options that fit its columns; `FILE:` in front settles the rest** | chosen. Existing commands mean what they did |

The risk is that a typo fits no table, and is passed over. So headers are read first until each option has found a table, and one that finds none is applied to all, as before.

## The profile

It asks the model's own readers (`Features`, `DateLayout`) about a sample, so it cannot disagree with them about a value. The model infers a layout of dates from its own sample of a source, which may span several files.

Reading every row would repeat much of the cost of `Features`. A reservoir of 1,000 rows costs the same for any size of file. NDJSON that the workers read in ranges is sampled at 20 places, since nobody sees all of it.

Reading 200 values of each column took 73 to 85 ms of its thread, and 370 to 430 ms of the process, most of that in the compiler. With 100 values, and each distinct one read once, it is 76 ms and 160 to 200 ms
(three runs each, in a JVM that had read 20,000 mentions; the first on eight cores and the second on two, so the process's figures are not strictly comparable). Resolving those 20,000 takes 17 CPU-seconds, so the profile
is 0.5% to 1% of a job of that size, and less of any larger one. Dates are all read, since their layout needs many.

The first version profiled the first 20 files, and so printed 20 near copies for a partitioned folder. Now the parts of one table are profiled once.
