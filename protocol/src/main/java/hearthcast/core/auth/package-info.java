/** Keys, and the leases and receipts that they make unforgeable. */
@NullMarked
package hearthcast.core.auth;

import org.jspecify.annotations.NullMarked;
