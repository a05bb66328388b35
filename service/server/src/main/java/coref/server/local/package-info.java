/**
 * The whole service in one process, for {@code coref serve}. {@link LocalService} puts together a
 * gateway, a shard server and the distributor, on the files of one folder.
 */
package coref.server.local;
