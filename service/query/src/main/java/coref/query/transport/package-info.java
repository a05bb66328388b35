/** How a request reaches a shard, which the server provides. */
package coref.query.transport;
