/** A receipt's journey from the box that holds it to the account that it is credited to, exactly once. */
@NullMarked
package hearthcast.core.ledger;

import org.jspecify.annotations.NullMarked;
