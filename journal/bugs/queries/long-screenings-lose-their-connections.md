# Long screenings lost their connections

**How it showed.** Eight analysts each sent 1,000 rows with twelve aliases to a `serve` on one core. All eight connections were closed after 122 s, without a status. One such list takes 28 s.

**Cause.** The HTTP server's idle timeout also ran while an answer was computed. And the admitted lists took turns, so all ended as late as the last.

**Fix.** The server's timeout is gone. `ConnectionLimiter` already closed idle connections, and now also closes those that do not read. Lists of over 50 rows run one at a time, and one that has waited 90 s gets a 503 before any work. Four of the eight are now answered, after 32 to 93 s.

**Not chosen.** A 503 at the timeout would waste the work, and a list that needs longer could never be answered. Streaming the rows would turn a late failure into a broken connection.

**Test.** The case `long-screenings-lose-their-connections`, and `HostileClientsTest`.
