/** Devices' tokens, and the subscribers' accounts that they earn for. */
@NullMarked
package hearthcast.server.accounts;

import org.jspecify.annotations.NullMarked;
