/** The ledger's processes and files: a replica, the operator's client, and a box's store of receipts. */
@NullMarked
package hearthcast.ledger;

import org.jspecify.annotations.NullMarked;
