/** What control has signed, and how it reaches every server and home without control being on any request's path. */
@NullMarked
package hearthcast.client.directory;

import org.jspecify.annotations.NullMarked;
