# An upload over a slow link never finished

- **Showed:** a restore at 4 Mbit/s began again every 20 s.
- **Cause:** four uploads shared the link, and each had 20 s. Counting the bytes sent would not do: the kernel takes megabytes at once.
- **Fix:** uploads that have timed out take turns, and get twice the time with each try. The Python client times each piece of a body.
- **Test:** the case.
- **Cost:** On a slow link the first 20 s of an upload are wasted.
