/** Keys, and the leases and receipts that they make unforgeable. */
@NullMarked
package hearthcast.protocol.auth;

import org.jspecify.annotations.NullMarked;
