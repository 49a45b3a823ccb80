/** The seam behind which segment bytes move. Cores decide who fetches which chunks from whom; a transport moves and verifies them. */
@NullMarked
package hearthcast.protocol.transfer;

import org.jspecify.annotations.NullMarked;
