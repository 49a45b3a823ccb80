/** What a home tells of how its viewing goes. */
@NullMarked
package hearthcast.client.viewing;

import org.jspecify.annotations.NullMarked;
