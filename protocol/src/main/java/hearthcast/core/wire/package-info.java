/** Sealing and opening datagrams. The messages themselves are generated from {@code protocol/src/main/sbe/wire.xml}. */
@NullMarked
package hearthcast.core.wire;

import org.jspecify.annotations.NullMarked;
