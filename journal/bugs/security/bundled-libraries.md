# Bundled libraries had known advisories

**How it showed.** Netty 4.2.14 skipped control bytes before a request line (CVE-2026-50020), which matters behind a proxy, and had further advisories.

**Fix.** These are upgraded. The advisories were found in other projects' upgrade notes, and not by a scanner.

| library | from | to | among others |
| --- | --- | --- | --- |
| Netty | 4.2.14 | 4.2.18 | CVE-2026-50020, CVE-2026-45416, CVE-2026-89044 |
| Jackson | 2.21.2 | 2.21.9 | CVE-2026-54512 to 54518, CVE-2026-59889, CVE-2026-83557; and CVE-2026-89407 and 89425 in the parser that reads every request |
| Bouncy Castle | 1.84 | 1.86 | CVE-2026-8763, CVE-2026-13506 |
| Log4j | 2.25.4 | 2.25.5 | CVE-2026-49844 |
| lz4-java | 1.11.0 | 1.11.4 | CVE-2026-59949, CVE-2026-106451 |
| snappy-java | 1.1.10.8 | 1.1.10.12 | CVE-2026-90559, in the call that unpacks a page of Parquet |
| ZooKeeper | 3.9.6 | 3.9.7 | CVE-2026-100235, 100252, 100300, 100302, 115448. It caps a multi-read at 1,000 operations, and our largest has 257 |

These have advisories, and stay (January 2027):

| library | advisories | why it stays |
| --- | --- | --- |
| Jetty 12.1.8, inside Spark | several, fixed in later 12.1 releases | no version here changes it. It serves Spark's pages, and reads a stranger's request before our filter refuses it: keep those ports behind a firewall |
| zstd-jni 1.5.7-6 | CVE-2026-87795, 87823 to 87825, 87877 | they are about wrong arguments and closed objects, and not about input. 1.5.7-17 was tried, and fails `MainJobTest`: it refuses to close a dictionary that one of `TextCodec`'s idle contexts has last used |
| Vert.x 5.0.12 | CVE-2026-15075, 15076 | they are in its HTTP clients, which only the benchmark uses. This version has the fixes for CVE-2026-1002 and 6860 |
| Guava 32.0.1 | CVE-2026-102554 | it takes Java's deserialization, which only a peer that has logged in to Spark reaches |
| Bouncy Castle 1.86 | 1.87 is said to fix twelve, which were not read | it only derives our own key and certificate |
| Ivy 2.5.3 | CVE-2026-26032 | nothing here resolves packages |
| compress-lzf 1.2.0 | malformed input, fixed in 1.2.1 | no codec here uses it |

None was found for the versions in use of Spark, BookKeeper, Parquet, aircompressor, Hadoop's client, Avro, xz, protobuf, Tink, Jersey, RocksDB, Kryo, Brotli's decoder, and Commons Compress, Collections and Configuration.
That was a search of public discussions, some for several libraries at once, and does not show that there are none. **Not looked up:** the other transitive jars, the copies inside Hadoop and Parquet, and Netty's releases after 4.2.18.

**Test.** `HostileClientsTest.controlBytesBeforeARequestAreRefused`, for Netty. The others have none of their own.

**Cost.** None seen.
