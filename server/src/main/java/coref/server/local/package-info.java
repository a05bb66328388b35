/** The whole service in one process, on the files of one folder. */
package coref.server.local;
