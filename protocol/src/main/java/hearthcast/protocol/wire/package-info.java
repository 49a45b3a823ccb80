/** Sealing and opening datagrams. The messages themselves are generated from {@code protocol/src/main/sbe/wire.xml}. */
@NullMarked
package hearthcast.protocol.wire;

import org.jspecify.annotations.NullMarked;
