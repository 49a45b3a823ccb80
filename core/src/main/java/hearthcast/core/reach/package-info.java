/** What a home learns about its router, and which homes can connect. */
@NullMarked
package hearthcast.core.reach;

import org.jspecify.annotations.NullMarked;
