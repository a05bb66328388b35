# Spark leaves the service

`5c77558f` is the last commit with Spark as the default, and `LAST` the last that has both engines. [Resident workers](resident-workers.md) has the reasons.
