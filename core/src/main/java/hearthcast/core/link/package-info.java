/** A home's sealed datagrams to and from the servers that its directory names. */
@NullMarked
package hearthcast.core.link;

import org.jspecify.annotations.NullMarked;
