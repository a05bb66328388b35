/** Reads phone numbers, e-mail addresses and postal addresses, for the model and for searches. */
package coref.model.contacts;
