/** Where a publisher sends what it has signed. */
@NullMarked
package hearthcast.server.publish;

import org.jspecify.annotations.NullMarked;
