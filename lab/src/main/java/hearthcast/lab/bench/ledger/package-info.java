/** The ledger's benchmark: a fleet's receipts at a fixed rate over real sockets, with every answer and balance checked. */
@NullMarked
package hearthcast.lab.bench.ledger;

import org.jspecify.annotations.NullMarked;
