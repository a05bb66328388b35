# A repeated header in a frame became a person

**Found by** an independent test of the clients.

**How it showed.** Two exports were joined and read by pandas. The service then held a person called "name".

**Cause.** Only the commands looked for repeated headers.

**Fix.** `frames.mentions` skips a row in which at least half of the columns repeat their names, and refuses one that has them in another order.

**Test.** `header-in-a-frame-is-a-person` and `test_frame_keys.py`.

**Cost.** One look-up for each row; not timed. [Renamed columns](renamed-frame-makes-its-header-a-person.md) were covered later.
