# One disk that stopped answering stopped the epochs for good

**How it showed.** `cases/disks/frozen-disk`, with the disk of the distributor, of the active master (`VICTIM=master`), or of two executors (`VICTIM=executors`).

**Cause.** A process hung in a write, most often to its log, while another thread kept its session or its heartbeats alive. Even the watchdogs logged before they acted.

**Fix.** The supervisor writes and syncs a byte every 2 s, and only then sends each child [a heartbeat](../clusters/paused-supervisor.md). After 30 s without, the children halt and the node stops being live, which is a fault that the cluster handles.
The supervisor stays, so the node returns when the disk does. An executor has no supervisor, and probes the disk itself. A watchdog waits a second at most for its last line to be logged.

**Test.** `WatchdogTest`.

**Cost.** Two small syncs on each node every 2 s. A disk that needs over 30 s for one takes its node down until it answers. In the cases, the next epoch came after about a minute.
