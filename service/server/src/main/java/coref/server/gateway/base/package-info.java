/** The endpoints by which clients prepare the first load of a service. */
package coref.server.gateway.base;
