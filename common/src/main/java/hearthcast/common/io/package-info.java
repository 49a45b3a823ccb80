/** Durable files, JSON and hashes. */
@NullMarked
package hearthcast.common.io;

import org.jspecify.annotations.NullMarked;
