/** The encrypted packets of a transfer, from a box over UDP or from an origin over TCP. */
@NullMarked
package hearthcast.net.seal;

import org.jspecify.annotations.NullMarked;
