/** What an entity's mentions say, put together: its best record and its timeline. */
package coref.query.profile;
