/** What the publisher and the gateway share: playlist lines, URIs, and the index that maps a title's paths to segments. */
@NullMarked
package hearthcast.client.index;

import org.jspecify.annotations.NullMarked;
