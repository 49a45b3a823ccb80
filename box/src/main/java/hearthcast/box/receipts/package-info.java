/** A box's store of unsettled receipts. */
@NullMarked
package hearthcast.box.receipts;

import org.jspecify.annotations.NullMarked;
