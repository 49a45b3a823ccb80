/** The encrypted packets of a transfer, from a box over UDP or from an origin over TCP. */
@NullMarked
package hearthcast.transport.seal;

import org.jspecify.annotations.NullMarked;
