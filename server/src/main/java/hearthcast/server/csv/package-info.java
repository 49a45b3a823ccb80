/** Tables that operators write by hand or save from a spreadsheet. */
@NullMarked
package hearthcast.server.csv;

import org.jspecify.annotations.NullMarked;
