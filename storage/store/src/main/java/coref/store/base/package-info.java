/** What the clients and the distributor share of a base: its order, and its parts' surveys. */
package coref.store.base;
