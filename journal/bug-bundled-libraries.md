# Bundled libraries had known advisories

**How it showed.** Netty 4.2.14 skipped control bytes before a request line (CVE-2026-50020), which matters behind a proxy, and had further advisories.

**Fix.** These are upgraded. The advisories were found in other projects' upgrade notes, and not by a scanner.

| library | from | to | among others |
| --- | --- | --- | --- |
| Netty | 4.2.14 | 4.2.18 | CVE-2026-50020, CVE-2026-45416, CVE-2026-89044 |
| Jackson | 2.21.2 | 2.21.6 | CVE-2026-54512 to 54518, CVE-2026-59889, CVE-2026-83557 |
| Bouncy Castle | 1.84 | 1.86 | CVE-2026-8763, CVE-2026-13506 |
| Log4j | 2.25.4 | 2.25.5 | CVE-2026-49844 |
| lz4-java | 1.11.0 | 1.11.2 | CVE-2026-59949 |

The same search found none for Spark 4.3.0 or BookKeeper 4.18.2 themselves, which does not show that there are none. **Not looked up:** the other transitive jars,
and the copies that Spark, Hadoop and Parquet shade into their own, such as Jetty and Jackson. No version here changes those.

**Test.** `HostileClientsTest.controlBytesBeforeARequestAreRefused`, for Netty. The others have none of their own.

**Cost.** None seen.
