# Merges between the days, and reading only what a day needs

**The problem.** [On 32 real nodes](engines-on-real-machines.md) with nearly full disks, a day wrote 2,246 bytes a mention to each copy, of which about 650 were its own. Writing took 28 s of 100.
