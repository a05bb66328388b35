/** ZooKeeper: the voters, the connection to them, and the membership that they keep. */
package coref.cluster.zookeeper;
