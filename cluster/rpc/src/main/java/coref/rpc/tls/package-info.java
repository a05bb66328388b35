/**
 * The key and the certificates for TLS between nodes. ZooKeeper, BookKeeper and our own calls each
 * speak TLS by themselves, and all take theirs from {@link NodeTls}.
 */
package coref.rpc.tls;
