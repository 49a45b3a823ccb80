/** What a home's players have lately got, as its reports give it. */
@NullMarked
package hearthcast.client.viewing;

import org.jspecify.annotations.NullMarked;
