# A gateway's first status called sound nodes silent

- **Found by:** the testers' report on real machines.
- **Showed:** on 140 sound nodes, four of six gateways counted 13 to 46 bookies, and up to 1,500 missing copies. A second request was right.
- **Cause:** all handshakes together had one second, on one core.
- **Fix:** `Survey` asks 64 nodes at a time, and waits for as long as answers keep coming. The status may take a second more for every 32 shards, up to 28 s. The gauges, `cluster restart` and `drain` use the same census.
- **Test:** `SurveyTest`, in which one thread makes the handshakes with 2,000 nodes, of which a tenth are silent or refuse.
- **Cost:** a silent node holds a status up for 1 s and 20 ms for each node, at most 4 s, where it was 1 s. A first status is true but slow, since a gateway still connects to every node twice.
