/** The ledger's processes and files: a replica, and the operator's client. */
@NullMarked
package hearthcast.server.ledger;

import org.jspecify.annotations.NullMarked;
